"""What a released tickrec saved still re-runs, and the games that it built are still recorded."""
import json
import tarfile

import pytest

from duel import Desk
from harness import SOURCE

GAMES = ["games-e554561/veteran", "games-e554561/engine",
         "ff0cc037/veteran", "ff0cc037/engine", "ff0cc037/clang", "ff0cc037/scripted"]
RELEASES = "games-e554561", "ff0cc037"


@pytest.fixture(scope="module")
def released(tmp_path_factory):
    folder = tmp_path_factory.mktemp("released")
    for release in RELEASES:
        with tarfile.open(SOURCE / f"tests/fixtures/{release}/games-and-marks.tar.xz") as archive:
            archive.extractall(folder / release)
    return folder


def expect_hashes(report, live, last):
    assert (report["verdict"], report["last_step"]) == ("identical", last)
    assert report["hashes"] == [live[step] for step in range(report["first_step"], last + 1)]


def live_hashes(released, name):
    release, game = name.split("/")
    hashes = json.loads((released / release / "hashes.json").read_text())[game]
    return {int(step): value for step, value in hashes.items()}


@pytest.mark.parametrize("name, first", [
    *((game, 100) for game in GAMES),
    *((f"{release}/folder", first) for release in RELEASES for first in (0, 100, 185))])
def test_its_marks_rerun(tmp_path, released, name, first):
    report = Desk(tmp_path).json("rerun", released / f"{name}.tickrec", "--from", first, "--hashes")
    expect_hashes(report, live_hashes(released, name), 200)


def test_its_hang_happens_again(tmp_path, released):
    report = Desk(tmp_path).json("rerun", released / "games-e554561/hang.tickrec")
    stop = report["original"]["stop"]
    assert (report["verdict"], stop["kind"], stop["step"]) == ("identical", "hung", 150)


@pytest.mark.parametrize("name", GAMES)
def test_its_marks_show_no_difference_from_their_own_build(tmp_path, released, name):
    report = Desk(tmp_path).json("rerun", released / f"{name}.tickrec",
                                 "--build", released / f"{name}.so")
    assert (report["verdict"], report["first_difference"]) == ("identical", None)


@pytest.mark.parametrize("marks", ["on", "off"])
@pytest.mark.parametrize("name", GAMES)
def test_its_games_are_recorded_and_rerun(tmp_path, monkeypatch, released, name, marks):
    monkeypatch.chdir(tmp_path)  # The game makes its files here.
    desk = Desk(tmp_path)
    desk.env["TICKREC_WRITE_MARKS"] = marks
    room = desk.record("", released / f"{name}.so")
    for first in (0, 100):
        expect_hashes(desk.json("rerun", room.file, "--from", first, "--hashes"), room.hashes, 200)
