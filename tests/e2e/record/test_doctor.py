"""`tickrec doctor` on healthy games, and on each fault planted in tests/games/patient.cpp."""
import json
import subprocess
import sys

import pytest

from duel import Desk, build, record_in
from harness import (BIN, BUILD, CHECK_FAILED, COULD_NOT_RUN, INCONCLUSIVE, OK, REFUSED, SOURCE,
                     clean_environment, run)
from workshop import Workshop, world

GAMES = BUILD / "tests/games"
CLOSE_FOR_ERRNO = ["--allow", "close"]  # Some games close(-1), to have errno set.
UNSET_BYTES = ["--allow", "kept_action"]  # Some copy bytes of the stack into the world, on purpose.


@pytest.fixture
def doctor(tmp_path):
    def examine(game, *options, code, **variables):
        done = run(BIN / "tickrec", "doctor", game, "--json", *options,
                   env=clean_environment(tmp_path, **variables), code=code)
        return json.loads(done.stdout)
    return examine


def faults(report):
    return {finding["kind"]: "\n".join(finding["places"])
            for finding in report["findings"] if finding["fault"]}


@pytest.mark.parametrize("game", [
    "patient_healthy", "zoo_original", "zoo_unoptimised", "saver_original",
    "examples/orchard", "examples/scripted", "examples/engine", "../../games/ashfall/ashfall"])
def test_a_healthy_game_is_safe(doctor, game):
    report = doctor(GAMES / f"{game}.so", code=OK)
    assert report["safe"] and report["tracker"] in ("userfaultfd", "scan")


@pytest.mark.parametrize("game, expected", [
    ("patient_wall_clock", {"clock": "World::misbehave", "nondeterministic": "spawn_time"}),
    ("patient_cycle_counter", {"nondeterministic": "spawn_time"}),
    ("patient_unseeded_random", {"random": "World::misbehave", "nondeterministic": "loot"}),
    ("patient_outside_cache", {"outside_state": "global patient::route_cache"}),
    ("patient_address_order", {"nondeterministic": "turn_order"}),
    ("patient_stored_file", {"escaped_pointer": "log_file points into"}),
    ("patient_second_thread", {"thread": "World::misbehave", "second_thread": "loaded_chunks"}),
    ("patient_drawing_writes", {"drawing": "frames"}),
    ("patient_kept_action", {"escaped_pointer": "last_input points into an action"}),
    ("patient_kept_view", {"escaped_pointer": "undescribed points into an action"}),
    ("patient_hidden_imports", {"memory": "table points to sbrk", "machine": "calls getauxval",
                                "maths": "calls cbrtl", "import": "calls strsignal"}),
    ("patient_conditional_call", {"import": "calls iconv"}),
    ("saver_forgetful", {"outside_state": "sum"}),
])
def test_a_planted_fault_is_named(doctor, game, expected):
    found = faults(doctor(GAMES / f"{game}.so", code=CHECK_FAILED))
    for kind, place in expected.items():
        assert place in found.get(kind, ""), found


def test_the_standard_librarys_own_habits_are_no_finding(doctor):
    assert doctor(GAMES / "patient_regex.so", code=OK)["findings"] == []


def test_a_constant_that_looks_like_a_call_is_no_finding(doctor):
    assert doctor(GAMES / "patient_decoy.so", code=OK)["findings"] == []


def test_a_replaced_clock_is_pointed_out(doctor):
    findings = doctor(GAMES / "examples/scripted.so", code=OK)["findings"]
    [clock] = [finding for finding in findings if finding["kind"] == "game_time"]
    assert clock["places"] == ["auxsort calls clock"]


def test_allowing_an_import_does_not_hide_its_effect(doctor):
    report = doctor(GAMES / "patient_wall_clock.so", "--allow", "getrusage", code=CHECK_FAILED)
    assert list(faults(report)) == ["nondeterministic"]


def kinds(report):
    return {finding["kind"] for finding in report["findings"]}


def record(game, folder, **variables):
    run(BIN / "example-server", game, folder / "sessions", errors="replace",
        env=clean_environment(folder, TICKREC_ALLOW_IMPORTS="environ", **variables))
    [session] = (folder / "sessions").glob("*.tickrec")
    return session


@pytest.mark.parametrize("name", ["orchard", "scripted", "engine"])
def test_it_can_play_a_recorded_session(doctor, tmp_path, name):
    game = GAMES / f"examples/{name}.so"
    report = doctor(game, "--like", record(game, tmp_path), code=OK)
    assert report["steps"] == 300 and "other_build" not in kinds(report)


def test_it_can_play_a_session_in_a_cluster(cluster):
    session = record_in(cluster).session
    for flags, steps in [(["--steps", 50], 50), ([], 200)]:
        report = cluster.json("doctor", build("original"), "--like", session, *flags)
        assert (report["verdict"], report["steps"]) == ("safe", steps)


def test_a_log_that_fails_midway_is_not_blamed_on_the_game(tmp_path):
    """The log is read 10,000 steps at a time."""
    desk = Desk(tmp_path)
    with open(tmp_path / "broken.copy", "wb") as out:
        subprocess.run([BIN / "tamper-log", desk.record(steps=10_700).file, "swap", "10600"],
                       stdout=out, check=True)
    done = desk.tickrec("doctor", build("original"), "--like", out.name, code=REFUSED)
    assert "step" in done.stderr and "FAULT" not in done.stdout


def test_only_the_live_run_has_the_environment(doctor):
    game = GAMES / "patient_environment.so"
    assert list(faults(doctor(game, code=CHECK_FAILED))) == ["machine"]
    assert "machine" in kinds(doctor(game, "--allow", "environ", code=OK))
    assert "loot: 1 against 0" in faults(
        doctor(game, code=CHECK_FAILED, PATIENT_LOOT="yes"))["nondeterministic"]


@pytest.mark.parametrize("variable, place", [("PATIENT_LOOT", "its world"),
                                             ("PATIENT_GREETING", "its outgoing messages")])
def test_a_recording_that_is_not_reproduced_is_a_fault(doctor, tmp_path, variable, place):
    game = GAMES / "patient_environment.so"
    report = doctor(game, "--like", record(game, tmp_path, **{variable: "yes"}),
                    "--allow", "environ", code=CHECK_FAILED)
    assert faults(report) == {"not_reproduced": place}
    assert "at step 20" in report["findings"][0]["what"]


def test_another_build_may_play_a_recording_differently(doctor, tmp_path):
    session = record(GAMES / "patient_healthy.so", tmp_path)
    assert kinds(doctor(GAMES / "patient_regex.so", "--like", session, code=OK)) == {"other_build"}
    report = doctor(GAMES / "patient_outside_cache.so", "--like", session, code=CHECK_FAILED)
    assert list(faults(report)) == ["outside_state"]


def test_an_outside_address_on_the_stack_is_pointed_out(doctor):
    assert "unsteady_stack" in kinds(
        doctor(GAMES / "patient_outside_file.so", "--allow", "fmemopen", code=INCONCLUSIVE))


@pytest.mark.parametrize("game, flags, code, verdict", [
    ("patient_outside_file", ["--allow", "fmemopen"], INCONCLUSIVE, "inconclusive"),
    ("patient_outside_file", ["--allow", "fmemopen", "--allow", "unsteady_stack"], OK, "allowed"),
    ("patient_environment", ["--allow", "environ"], OK, "allowed")])
def test_a_game_is_not_called_safe_beside_a_warning_that_can_break_a_rerun(doctor, tmp_path, game,
                                                                           flags, code, verdict):
    report = doctor(GAMES / f"{game}.so", *flags, code=code)
    assert (report["verdict"], report["safe"]) == (verdict, False)
    done = run(BIN / "tickrec", "doctor", GAMES / f"{game}.so", *flags, code=code,
               env=clean_environment(tmp_path))
    assert "safe" not in done.stdout.splitlines()[-1]


@pytest.mark.parametrize("build", ["original", "unoptimised"])
@pytest.mark.parametrize("habit", ["sort", "unwind", "convert", "results", "errno", "addresses",
                                   "once", "jump", "pool", "fibre"])
def test_a_habit_leaves_the_same_world_and_stack_in_every_process(doctor, build, habit):
    report = doctor(GAMES / f"borrower_{build}.so", "--game-config", habit, "--steps", 50,
                    *CLOSE_FOR_ERRNO, *UNSET_BYTES, code=OK)
    assert kinds(report) <= {"kept_action", "input"}


@pytest.mark.parametrize("game", [
    "borrower_original", "borrower_unoptimised",
    "litterer_original", "litterer_unoptimised", "litterer_errno", "litterer_errno_unoptimised",
    "litterer_streams", "litterer_streams_unoptimised",
    "litterer_library", "litterer_library_unoptimised"])
def test_libc_leaves_nothing_for_a_temporary_to_carry_into_the_world(doctor, tmp_path, game):
    assert "unsteady_stack" not in kinds(
        doctor(GAMES / f"{game}.so", *CLOSE_FOR_ERRNO, *UNSET_BYTES, code=OK))
    session = record(GAMES / f"{game}.so", tmp_path)
    rerun = run(BIN / "tickrec", "rerun", session, env=clean_environment(tmp_path))
    assert "Identical" in rerun.stdout


@pytest.mark.parametrize("kind", ["real", "complex", "inverses", "times", "input", "locales",
                                  "tokens", "sign"])
def test_what_it_lets_a_game_import_is_the_same_on_another_machine(doctor, kind):
    report = doctor(GAMES / "traveller_original.so", "--game-config", kind, *UNSET_BYTES, code=OK,
                    TZ="XYZ-7", LC_ALL="C.UTF-8")
    assert kinds(report) <= {"kept_action"}


def test_a_room_on_the_oldest_processor_reruns_on_this_one(tmp_path):
    session = record(GAMES / "traveller_original.so", tmp_path, TZ="XYZ-7", GLIBC_TUNABLES=(
        "glibc.cpu.hwcaps=-AVX512F,-AVX512VL,-AVX2,-AVX,-FMA,-FMA4,-SSE4_2,-SSE4_1,-SSSE3"))
    rerun = run(BIN / "tickrec", "rerun", session, env=clean_environment(tmp_path))
    assert "Identical" in rerun.stdout


def test_a_build_from_before_the_runtime_had_a_function_is_at_fault(doctor, tmp_path):
    old = tmp_path / "old.so"
    run("objcopy", "--strip-symbol=tickrec_prepare_streams", GAMES / "traveller_original.so", old,
        env=None)
    assert "read_input(unsigned long) calls fopen" in faults(
        doctor(old, "--steps", 20, code=CHECK_FAILED))["input"]


def test_another_kind_of_file_is_refused(tmp_path):
    done = run(BIN / "tickrec", "doctor", BIN / "tickrec", env=clean_environment(tmp_path),
               code=COULD_NOT_RUN)
    assert "tickrec_add_game" in done.stderr


@pytest.mark.parametrize("storage", ["std::vector<int> indices = std::vector<int>(120'000);",
                                     "int* indices = (int*)calloc(120'000, sizeof(int));"])
def test_a_meshs_indices_are_not_taken_for_pointers(doctor, tmp_path, storage):
    step = """if (n == 1) for (int i = 0; i < 120'000; ++i) indices[i] = i / 6 + i % 3;
              for (int i = 0; i < 120'000; ++i) sum += indices[indices[i]];"""
    game = Workshop(tmp_path).build(world(storage + "long sum = 0;", step,
                                          headers=["vector", "cstdlib"]))
    assert doctor(game, code=OK)["findings"] == []


@pytest.mark.parametrize("steps", [(), ("--steps", 40)], ids=["all", "named"])
def test_the_recorded_crash_is_no_fault_of_recording(doctor, tmp_path, steps):
    shop = Workshop(tmp_path)
    game, earlier = shop.build_all(
        *(world("int sum = 0;", f"if (++sum == {step}) __builtin_trap();") for step in (40, 30)))
    file = shop.play(game, 100, crashes=True)
    assert doctor(game, "--like", file, *steps, code=OK)["steps"] == 39
    assert "crash" in faults(doctor(earlier, "--like", file, *steps, code=CHECK_FAILED))


def test_it_works_in_a_rooms_container_and_blames_no_game_for_its_own_trouble(tmp_path):
    profile = json.loads((SOURCE / "packaging/seccomp.json").read_text())

    def examine(code):
        (tmp_path / "profile.json").write_text(json.dumps(profile))
        return run(sys.executable, SOURCE / "tests/e2e/support/confined.py",
                   tmp_path / "profile.json", BIN / "tickrec", "doctor",
                   GAMES / "patient_healthy.so", env=clean_environment(tmp_path), code=code)

    examine(OK)
    for rule in profile["syscalls"]:
        rule["names"] = [name for name in rule["names"] if name != "pread64"]
    # Only a process's memory is read at such offsets.
    profile["syscalls"].append({"action": "SCMP_ACT_ALLOW", "names": ["pread64"],
                                "args": [{"index": 3, "op": "SCMP_CMP_MASKED_EQ",
                                          "value": 0xffff << 40, "valueTwo": 0}]})
    assert "could not read the memory" in examine(COULD_NOT_RUN).stderr
