"""A patch that resizes and moves arrays is not blamed for what lies beside them."""
from duel import Desk
from harness import BUILD

GAMES = BUILD / "tests" / "games"


def test_a_link_to_a_free_block_is_not_taken_for_the_end_of_an_array(tmp_path):
    desk = Desk(tmp_path)
    recording = desk.record("", GAMES / "larder_original.so", steps=300).file
    report = desk.json("rerun", recording, "--build", GAMES / "larder_wider.so", "--from", 150,
                       "--afresh", code=None)
    assert (report["verdict"], report["first_step"]) == ("equivalent", 150), report


def test_what_lies_past_the_end_of_an_array_is_not_compared(tmp_path):
    desk = Desk(tmp_path)
    recording = desk.record("end", GAMES / "larder_original.so", steps=300).file
    report = desk.json("rerun", recording, "--build", GAMES / "larder_wider.so", "--from", 0,
                       code=None)
    assert report["verdict"] == "equivalent", report
