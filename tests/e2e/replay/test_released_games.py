"""What a released tickrec saved still re-runs, and the games that it built are still recorded."""
import json
import tarfile

import pytest

from duel import Desk
from harness import SOURCE


@pytest.fixture(scope="module")
def released(tmp_path_factory):
    folder = tmp_path_factory.mktemp("released")
    with tarfile.open(SOURCE / "tests/fixtures/games-e554561/games-and-marks.tar.xz") as archive:
        archive.extractall(folder)
    return folder


def expect_hashes(report, live, last):
    assert (report["verdict"], report["last_step"]) == ("identical", last)
    assert report["hashes"] == [live[step] for step in range(report["first_step"], last + 1)]


def live_hashes(released, name):
    hashes = json.loads((released / "hashes.json").read_text())[name]
    return {int(step): value for step, value in hashes.items()}


@pytest.mark.parametrize("name, first", [
    ("veteran", 100), ("folder", 0), ("folder", 100), ("folder", 185), ("engine", 100)])
def test_its_marks_rerun(tmp_path, released, name, first):
    report = Desk(tmp_path).json("rerun", released / f"{name}.tickrec", "--from", first, "--hashes")
    expect_hashes(report, live_hashes(released, name), 200)


def test_its_hang_happens_again(tmp_path, released):
    report = Desk(tmp_path).json("rerun", released / "hang.tickrec")
    stop = report["original"]["stop"]
    assert (report["verdict"], stop["kind"], stop["step"]) == ("identical", "hung", 150)


@pytest.mark.parametrize("name", ["veteran", "engine"])
def test_its_marks_show_no_difference_from_their_own_build(tmp_path, released, name):
    report = Desk(tmp_path).json("rerun", released / f"{name}.tickrec",
                                 "--build", released / f"{name}.so")
    assert (report["verdict"], report["first_difference"]) == ("identical", None)


@pytest.mark.parametrize("marks", ["on", "off"])
@pytest.mark.parametrize("name", ["veteran", "engine"])
def test_its_games_are_recorded_and_rerun(tmp_path, monkeypatch, released, name, marks):
    monkeypatch.chdir(tmp_path)  # The game makes its files here.
    desk = Desk(tmp_path)
    desk.env["TICKREC_WRITE_MARKS"] = marks
    room = desk.record("", released / f"{name}.so")
    for first in (0, 100):
        expect_hashes(desk.json("rerun", room.file, "--from", first, "--hashes"), room.hashes, 200)
