"""Instructions that ask the processor or the kernel directly, as rdtsc does."""
import re
from pathlib import Path

import pytest

from duel import Desk
from harness import BIN, BUILD, CHECK_FAILED, run


@pytest.fixture(params=["O0", "O2"])
def counter(request):
    return BUILD / f"tests/obstacles/counter_{request.param}.so"


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


def require(habit):
    if habit in ("rdrand", "rdseed") and habit not in Path("/proc/cpuinfo").read_text().split():
        pytest.skip(f"this processor has no {habit}")


@pytest.mark.parametrize("habit, function", [
    ("rdtsc", "add_cycles"), ("rdtscp", "add_ordered_cycles"), ("rdrand", "add_random"),
    ("rdseed", "add_seed"), ("die", "roll"), ("global", "seed_global"), ("job", "add_cycles"),
    ("before_profiler", "add_cycles"), ("borrowed_registers", "stamp_in_borrowed_registers")])
def test_a_room_says_that_its_world_keeps_a_reading(desk, counter, habit, function):
    require(habit)
    said = run(BIN / "duel-server", counter, habit, desk.folder / "room", env=desk.env,
               code=2).stderr
    answer = said.partition("duel-server: ")[2]
    assert "step=150" in said and "cannot be re-run" in answer and "rdtsc or rdrand" in answer
    address = re.search(r"addr2line finds it at (0x\w+)", answer)[1]
    assert function in run("addr2line", "-fi", "-e", counter, address, env=None).stdout


@pytest.mark.parametrize("habit", ["", "outside_global", "outside_stamp", "freed_timer",
                                   "never_slow", "replaced", "other_path", "aliased",
                                   "ones", "local", "overwritten"])
def test_a_profiler_is_not_accused(desk, counter, habit):
    room = desk.record(habit, counter)
    assert desk.json("rerun", room.file)["verdict"] == "identical"


@pytest.mark.parametrize("habit, function", [
    ("rdtsc", "add_cycles"), ("rdtscp", "add_ordered_cycles"), ("rdrand", "add_random"),
    ("rdseed", "add_seed"), ("syscall", "process_id")])
def test_the_doctor_names_the_instruction_when_a_game_diverges(desk, counter, habit, function):
    require(habit)
    [fault] = desk.json("doctor", counter, "--game-config", habit, code=CHECK_FAILED)["findings"]
    assert fault["kind"] == "nondeterministic" and "luck" in fault["places"][0]
    suspect = rf"suspect: counter::{function}\(.*\) has the instruction {habit}"
    assert any(re.fullmatch(suspect, place) for place in fault["places"])


def test_the_doctor_accuses_no_instruction_that_does_not_run(desk, counter):
    assert desk.json("doctor", counter)["findings"] == []
