"""A game's everyday questions to its machine get true answers, which its re-runs have too."""
import shutil
import subprocess

import pytest

from duel import Desk
from harness import BIN, BUILD, INCONCLUSIVE, PATIENCE_S

ERRANDS = ["paths", "chdir", "searches", "temporaries", "variables", "identity", "descriptors",
           "locks", "trees", "pieces", "twice", "console", "texts", "rivals", "entries",
           "formats", "redirects", "renames"]


def clerk(variant="original"):
    return BUILD / "tests/rerun" / f"clerk_{variant}.so"


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


@pytest.fixture
def files(tmp_path):
    folder = tmp_path.resolve() / "files"
    (folder / "maps").mkdir(parents=True)
    for name, text in [("name", "top"), ("maps/name", "maps"), ("maps/a.map", "a"),
                       ("maps/b.map", "b"), ("secrets", "a b c\n" * 2000)]:
        (folder / name).write_text(text)
    (folder / "latest").symlink_to("maps/b.map")
    return folder


@pytest.mark.parametrize("variant", ["original", "fortified"])
@pytest.mark.parametrize("errand", ERRANDS)
def test_it_is_saved_and_reruns_exactly_on_another_machine(desk, files, errand, variant):
    desk.env["CLERK_REGION"] = "north"
    recording = desk.record(f"{errand} {files}", clerk(variant))
    del desk.env["CLERK_REGION"]
    shutil.rmtree(files)
    for first in (0, 100):
        report = desk.json("rerun", recording.file, "--from", first, "--hashes")
        assert report["hashes"] == [recording.hashes[step] for step in range(first, 201)]
    assert desk.json("rerun", recording.file, "--build", clerk(variant))["first_difference"] is None
    assert not files.exists()


@pytest.mark.parametrize("errand", ERRANDS)
def test_the_doctor_agrees(desk, files, errand):
    desk.env["CLERK_REGION"] = "north"
    report = desk.json("doctor", clerk(), "--game-config", f"{errand} {files}", "--steps", 200)
    assert report["findings"] == []


@pytest.mark.parametrize("variant", ["original", "fortified"])
def test_a_write_to_a_full_console_seems_to_succeed(desk, variant):
    with open("/dev/full", "wb") as full:
        subprocess.run([BIN / "example-server", clerk(variant), desk.folder / "sessions"],
                       stdout=full, stderr=full, env=desk.env, timeout=5 * PATIENCE_S, check=True)
    [session] = (desk.folder / "sessions").glob("*.tickrec")
    assert desk.json("rerun", session, "--from", 0)["verdict"] == "identical"


def test_a_live_room_really_copies(desk, files):
    (files / "secrets").chmod(0o640)
    desk.record(f"trees {files}", clerk())
    assert (files / "backup").read_text() == (files / "secrets").read_text()
    assert (files / "backup").stat().st_mode & 0o777 == 0o640


def test_a_patch_that_drops_a_lock_is_not_given_the_live_rooms_answer(desk, files):
    recording = desk.record(f"rivals {files}", clerk())
    report = desk.json("rerun", recording.file, "--build", clerk("releasing"), code=INCONCLUSIVE)
    assert "locks after changing" in report["reason"]


@pytest.mark.parametrize("errand", ["entries", "formats"])
def test_a_patch_takes_over_what_an_earlier_step_left(desk, files, errand):
    recording = desk.record(f"{errand} {files}", clerk())
    report = desk.json("rerun", recording.file, "--from", 100, "--build", clerk("releasing"))
    assert report["first_step"] > 50 and report["first_difference"] is None


def test_an_open_folder_has_the_name_that_stored_worlds_know_it_by(desk, files):
    recording = desk.record(f"entries {files}", clerk())
    listing = desk.tickrec("inspect", recording.file, "kept_listing").stdout
    assert "tickrec::ingame::(anonymous namespace)::entries" in listing
