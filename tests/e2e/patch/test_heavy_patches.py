"""A heavy room's patched build withholds its world for some steps. No difference may hide there."""
import json
import struct

import pytest
from harness import BIN, BUILD, DIFFERS, OK, clean_environment, run

FIRST, LAST = 100, 170
HIDDEN_BIT, FLEETING_BIT = 1, 2
ROOMS = {"synthetic": ["--world-mb=4", "--dirty-kb-per-step=64", "--dirty-pattern=scattered"],
         "brawl": ["--world-mb=40"]}


def record(folder, game, *more, code=OK):
    run(BIN / "synthetic-room-hooks", f"--game={BUILD}/games/{game}/{game}.so",
        f"--folder={folder}", "--unpaced", "--players=64", f"--steps={LAST}", f"--mark={LAST}",
        f"--lead-steps={LAST - FIRST}", *ROOMS[game], *more, env=clean_environment(folder),
        code=code)
    return next(folder.glob("*.tickrec"))


def rerun(recording, game, change, step, first=FIRST, code=None):
    library = bytearray((BUILD / f"games/{game}/{game}_planted.so").read_bytes())
    struct.pack_into("<QQ", library, library.index(b"tickrec: planted patch") + 24, change, step)
    patch = recording.parent / "patch.so"
    patch.write_bytes(library)
    done = run(BIN / "tickrec", "rerun", recording, "--build", patch, "--json", "--from", first,
               env=clean_environment(recording.parent), code=code or (DIFFERS if change else OK))
    return json.loads(done.stdout)


def test_a_difference_of_one_step_is_found_wherever_it_falls(tmp_path):
    recording = record(tmp_path, "synthetic")
    assert rerun(recording, "synthetic", 0, 0)["verdict"] == "identical"
    for step in [*range(FIRST + 1, FIRST + 29), LAST]:
        difference = rerun(recording, "synthetic", FLEETING_BIT, step)["first_difference"]
        assert difference["step"] == step
        assert [field["path"].split(".")[1] for field in difference["fields"]] == ["zeros[0]"]


@pytest.mark.parametrize("step", [FIRST + 10, FIRST + 20])
def test_an_unhashed_step_hides_nothing(tmp_path, step):
    recording = record(tmp_path, "synthetic", f"--lose-hash-at={FIRST + 10}")
    assert rerun(recording, "synthetic", FLEETING_BIT, step)["first_difference"]["step"] == step


def test_a_game_on_lua_and_chipmunk_is_followed_to_its_difference(tmp_path):
    recording = record(tmp_path, "brawl")
    assert rerun(recording, "brawl", 0, 0)["verdict"] == "identical"
    difference = rerun(recording, "brawl", HIDDEN_BIT, LAST - 3)["first_difference"]
    assert (difference["step"], [field["path"] for field in difference["fields"]]) == (
        LAST - 3, ["hits"])


def test_a_crash_after_withheld_steps_is_of_both_builds(tmp_path):
    recording = record(tmp_path, "synthetic", f"--crash-at={LAST}", code=None)
    report = rerun(recording, "synthetic", 0, 0, code=DIFFERS)
    assert [report[side]["stop"]["step"] for side in ("original", "patched")] == [LAST, LAST]
    assert report["first_difference"] is None


@pytest.mark.parametrize("step", [20, LAST])
def test_a_difference_is_found_before_and_after_the_world_grows(tmp_path, step):
    report = rerun(record(tmp_path, "brawl"), "brawl", HIDDEN_BIT, step, first=1)
    assert report["first_difference"]["step"] == step
