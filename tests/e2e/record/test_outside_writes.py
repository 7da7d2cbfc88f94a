"""The server writes its game's world, against the rules. No answer promises more than is true."""
import json

from harness import BIN, run, wait_until
from obedient import OTHER_ERRAND


def test_a_write_that_is_found_is_a_gap_and_later_marks_rerun(serve):
    server = serve()
    server.do("play", 10)
    server.do("poke")
    server.do("play", 300)
    assert server.describe()["unlogged"] == 1
    assert "from outside the game" in (server.home / "server.log").read_text()

    def is_shortened():
        server.do("play", 1)
        server.press(lead=100_000)
        return server.answer()[:2] == ["shortened", "gap"]
    wait_until(is_shortened, "there is a base after the gap")
    server.expect_identical()


def test_one_that_the_game_reads_and_that_is_undone_is_blamed_on_no_patch(serve):
    server = serve()
    server.do("poke")
    server.step("peek")
    server.do("poke")
    server.do("play", 10)
    server.save()
    server.finish()
    for flags in [], ["--build", OTHER_ERRAND]:
        done = run(BIN / "tickrec", "rerun", server.file, "--json", *flags,
                   env=server.env, code=None)
        assert json.loads(done.stdout)["verdict"] == "diverged"
