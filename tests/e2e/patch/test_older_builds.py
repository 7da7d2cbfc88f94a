"""A build by e554561 records no rdtsc, and keeps less in its world than a newer one."""
import lzma
import re

import pytest

from harness import BIN, CHECK_FAILED, SOURCE, run
from workshop import Workshop, edited

FIXTURES = SOURCE / "tests/fixtures/games-e554561"
DIARIST = (FIXTURES / "diarist.cpp").read_text()


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("older"))


@pytest.fixture(scope="module")
def older(shop):
    game = shop.folder / "diarist.so"
    game.write_bytes(lzma.decompress((FIXTURES / "diarist.so.xz").read_bytes()))
    return game


def build(shop, source):
    return shop.build(source, options=["-O2", "-fvisibility=hidden"])


@pytest.fixture(scope="module")
def newer(shop):
    return build(shop, DIARIST)


def test_a_room_says_that_an_older_builds_world_keeps_a_reading(shop, older):
    said = run(BIN / "duel-server", older, "rdtsc", shop.new_folder(), env=shop.env, code=2).stderr
    answer = said.partition("duel-server: ")[2]
    assert "step=150" in said and "cannot be re-run" in answer and "rdtsc or rdrand" in answer
    address = re.search(r"addr2line finds it at (0x\w+)", answer)[1]
    assert "add_cycles" in run("addr2line", "-fi", "-e", older, address, env=None).stdout


def test_an_older_builds_profiler_is_not_accused(shop, older):
    assert shop.json("rerun", shop.record("profiler", older).file)["verdict"] == "identical"


def test_the_doctor_names_the_instruction_when_an_older_build_diverges(shop, older):
    [fault] = shop.json("doctor", older, "--game-config", "rdtsc", code=CHECK_FAILED)["findings"]
    assert fault["kind"] == "nondeterministic" and "sum" in fault["places"][0]
    suspect = r"suspect: diarist::add_cycles\(.*\) has the instruction rdtsc"
    assert any(re.fullmatch(suspect, place) for place in fault["places"])


def test_an_older_patch_that_cannot_take_the_console_over_starts_from_step_0(shop, older, newer):
    report = shop.json("rerun", shop.record("console", newer).file, "--build", older, code=5)
    assert (report["first_step"], report["obstacles"][0]["kind"]) == (0, "build")
    assert report["doubt"] == "setting"  # It does not say what format it has left.


def test_an_older_patch_is_not_blamed_for_its_own_readings(shop, older, newer):
    said = shop.tickrec("rerun", shop.record("rdtsc", newer).file, "--build", older, code=5).stdout
    assert "an older tickrec built the patch" in said


def test_an_older_patch_is_blamed_for_what_it_changes(shop, older):
    game = build(shop, edited(DIARIST, "(cycles_spent);", "(cycles_spent), ++sum;"))
    report = shop.json("rerun", shop.record("profiler", game).file, "--build", older, code=None)
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 150)


def test_a_newer_patch_is_tried_on_an_older_builds_window(shop, older, newer):
    report = shop.json("rerun", shop.record("profiler", older).file, "--build", newer)
    assert report["verdict"] in ("identical", "equivalent") and report["first_step"] == 100
