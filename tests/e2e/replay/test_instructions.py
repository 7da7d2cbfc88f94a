"""Instructions that ask the processor or the kernel directly, as rdtsc does."""
import os
import select
import subprocess
from pathlib import Path

import pytest

from duel import Desk
from harness import BIN, BUILD, CHECK_FAILED, PATIENCE_S, SOURCE, run, wait_until
from workshop import Workshop, engine, serve, world


@pytest.fixture(params=["O0", "O2"])
def counter(request):
    return BUILD / f"tests/obstacles/counter_{request.param}.so"


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


def require(habit):
    if habit in ("rdrand", "rdseed") and habit not in Path("/proc/cpuinfo").read_text().split():
        pytest.skip(f"this processor has no {habit}")


HABITS = ["rdtsc", "rdtscp", "rdrand", "rdseed", "die", "global", "job", "before_profiler",
          "borrowed_registers", "returned", "float", "sent", "syscall", "clock", "registers",
          "spin", "many", "set_up", "core", "traces"]


@pytest.mark.parametrize("marks", ["on", "off"])
@pytest.mark.parametrize("habit", HABITS)
def test_a_reading_that_the_world_keeps_is_given_again(desk, counter, habit, marks):
    require("rdrand" if habit == "many" else habit)
    desk.env["TICKREC_WRITE_MARKS"] = marks
    room = desk.record(habit, counter)
    assert desk.json("rerun", room.file, "--full-hash")["full_hash"] == room.hashes[200]
    report = desk.json("rerun", room.file, "--from", 0, "--build", counter)
    assert (report["verdict"], report["first_difference"]) == ("identical", None)


def test_the_counter_is_the_real_one(desk, counter):
    first, second = (desk.json("inspect", desk.record("returned", counter).file, "luck")["value"]
                     for _ in range(2))
    assert int(second) - int(first) > 100_000


def test_cpuid_gives_the_rooms_core_on_another(desk, counter):
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 2:
        pytest.skip("it needs two cores")
    try:
        os.sched_setaffinity(0, cores[:1])
        room = desk.record("cpuid", counter)
        os.sched_setaffinity(0, cores[-1:])
        assert desk.json("rerun", room.file)["verdict"] == "identical"
    finally:
        os.sched_setaffinity(0, cores)


def refusal_of(desk, game, habit):
    said = run(BIN / "duel-server", game, habit, desk.folder / "room", env=desk.env, code=2).stderr
    answer = said.partition("duel-server: ")[2]
    assert "cannot be re-run" in answer
    return answer


def test_a_room_names_a_system_call_that_it_cannot_record(desk, counter):
    assert "calls syscall 98" in refusal_of(desk, counter, "usage")


CRAMPED = BUILD / "tests/obstacles/counter_cramped.so"


@pytest.mark.parametrize("marks", ["on", "off"])
@pytest.mark.parametrize("habit", ["", "cramped"])
def test_an_instruction_with_no_room_for_a_jump_is_given_again(desk, habit, marks):
    desk.env["TICKREC_WRITE_MARKS"] = marks
    assert desk.json("rerun", desk.record(habit, CRAMPED).file)["verdict"] == "identical"


def test_an_instruction_with_no_room_anywhere_near_is_an_obstacle(tmp_path):
    shop = Workshop(tmp_path)
    calls = ".rept 100; call *%%rcx; .endr;"
    game = shop.build(world("", f'''if (n == 0) asm volatile("{calls} rdtsc; {calls}"
                                                           ::: "rax", "rdx");'''))
    assert "no room to be recorded" in refusal_of(shop, game, "")
    shop.env["TICKREC_ALLOW_IMPORTS"] = "rdtsc"
    assert shop.json("rerun", shop.record("", game).file)["verdict"] == "identical"


def test_a_profiler_may_take_its_epoch_once_in_each_process(desk, counter):
    desk.tickrec("rerun", desk.record("epoch", counter).file)


def test_a_source_that_is_piped_in_is_linked_with_its_stubs(desk):
    game = desk.folder / "game.so"
    run(BIN / "tickrec-cc", "g++", "-std=c++20", "-mrdrnd", "-mrdseed", "--tickrec-game", "-x",
        "c++", "-", "-o", game, env=desk.env,
        input=(SOURCE / "tests/obstacles/counter.cpp").read_text())
    assert desk.json("rerun", desk.record("rdtsc", game).file)["verdict"] == "identical"


@pytest.mark.parametrize("habit", ["", "outside_global", "outside_stamp", "freed_timer",
                                   "never_slow", "replaced", "other_path", "aliased",
                                   "ones", "local", "overwritten"])
def test_a_profiler_is_not_accused(desk, counter, habit):
    room = desk.record(habit, counter)
    assert desk.json("rerun", room.file)["verdict"] == "identical"


@pytest.mark.parametrize("habit", ["rdtsc", "rdtscp", "rdrand", "rdseed", "syscall", "job"])
def test_the_doctor_finds_no_fault_in_a_reading(desk, counter, habit):
    require(habit)
    assert desk.json("doctor", counter, "--game-config", habit)["findings"] == []


def test_the_doctor_finds_a_system_call_that_is_not_recorded(desk, counter):
    [fault] = desk.json("doctor", counter, "--game-config", "usage",
                        code=CHECK_FAILED)["findings"]
    assert fault["kind"] == "nondeterministic" and "usage" in fault["places"][0]


def test_the_doctor_accuses_no_instruction_that_does_not_run(desk, counter):
    assert desk.json("doctor", counter)["findings"] == []


# A re-run that is given any other reading cannot read it back, and so never gets to the ending.
FATAL = """
    if (n != 60) return;
    std::ofstream("stamp") << __rdtsc();
    std::ifstream("stamp").get();
"""


@pytest.mark.parametrize("ending", ["*(volatile int*)8 = 1;", 'tickrec_fail("slow");', "exit(3);"])
def test_the_step_that_a_room_dies_in_has_its_readings(tmp_path, monkeypatch, ending):
    monkeypatch.chdir(tmp_path)
    shop = Workshop(tmp_path)
    game = shop.build(world("", FATAL + ending, headers=["fstream", "x86intrin.h"]))
    stop = shop.json("rerun", shop.play(game, 100, crashes=True))["original"]["stop"]
    assert (stop["kind"], stop["step"]) == ("crashed", 60)


def end_a_stuck_room(tmp_path, before, end):
    """`before` is what the live step does last, in a scope. Its re-run must hang too."""
    shop = Workshop(tmp_path)
    game = shop.build(world("", FATAL + f"""
        if (tickrec::OutsideWorld outside; getenv("LIVE")) {{ {before}; std::ofstream("stuck"); }}
        for (volatile int spin = 0;;) spin = 0;
        """, headers=["csignal", "fstream", "thread", "unistd.h", "x86intrin.h"]))
    folder = shop.new_folder()
    with subprocess.Popen([BIN / "acting-server", game, folder, "100", "50"],
                          env={**shop.env, "LIVE": "1"}, cwd=folder,
                          stdin=subprocess.DEVNULL) as server:
        try:
            wait_until((folder / "stuck").exists, "the step is stuck")
            child, = Path(f"/proc/{server.pid}/task/{server.pid}/children").read_text().split()
            uplink = os.pidfd_open(int(child))
        finally:
            end(server)
    assert select.select([uplink], [], [], PATIENCE_S)[0], "the file is whole once it has ended"
    os.close(uplink)
    file, = folder.glob("*.tickrec")
    report = shop.json("rerun", file, "--step-timeout", "1s", code=None)
    assert (report["original"]["stop"] or {}).get("kind") == "hung", report


def test_the_step_that_a_room_is_stopped_in_has_its_readings(tmp_path):
    end_a_stuck_room(tmp_path, "", subprocess.Popen.terminate)


@pytest.mark.parametrize("ending", ["raise(SIGTERM)", "abort()", "quick_exit(1)"])
def test_so_has_a_waiting_step_that_a_watchdogs_thread_ends(tmp_path, ending):
    end_a_stuck_room(tmp_path, f"""std::thread([] {{
        std::ofstream("stuck").close();
        while (access("enough", F_OK) != 0) usleep(1000);
        sleep(2), {ending};
    }}).join()""", lambda server: Path(f"/proc/{server.pid}/cwd/enough").touch())


def test_so_has_a_spinning_step_that_is_killed_before_it_counts_as_hung(tmp_path):
    end_a_stuck_room(tmp_path, """
        sigset_t urgent, pending;
        sigemptyset(&urgent), sigaddset(&urgent, SIGURG), sigprocmask(SIG_BLOCK, &urgent, nullptr);
        const time_t end = time(nullptr) + 9;
        do sigpending(&pending); while (!sigismember(&pending, SIGURG) && time(nullptr) < end);
        sigprocmask(SIG_UNBLOCK, &urgent, nullptr)""", subprocess.Popen.kill)


def test_a_step_that_goes_on_after_a_backtrace_has_its_readings_once(tmp_path):
    shop = Workshop(tmp_path)
    game = shop.build(world("uint64_t luck = 0;", """
        luck += __rdtsc() + std::ifstream("/proc/self/stat").get();
        FILE* const file = fopen("/proc/self/status", "r");
        luck += getc(file);
        if (tickrec::OutsideWorld outside; n == 60 && getenv("LIVE")) raise(SIGURG);
        luck += getc(file) + __rdtsc();
        fclose(file);""", headers=["csignal", "fstream", "x86intrin.h"]))
    shop.env["LIVE"] = "1"
    assert shop.json("rerun", shop.play(game, 100))["verdict"] == "identical"


CALL = "stamp()"
BY_POINTER = "[] { unsigned (*volatile pointer)() = stamp; return pointer(); }()"


@pytest.mark.parametrize("code, call", [
    ("stamp: rdtsc; nop; nop; nop; ret", CALL),
    ("stamp: rdtsc; ret", CALL),
    ("stamp: call 1f; jmp 2f; 1: xor %eax, %eax; ret; .byte 6; 2: lfence; rdtsc; ret", CALL),
    ("stamp: jmp 2f; 1: rdtsc; ret; 2: test %rsp, %rsp; jnz 1b; call abort@plt", CALL),
    ("stamp: lea 2f(%rip), %rcx; call 1f; rdtsc; nop; nop; nop; 2: ret; 1: ret", CALL),
    (".type stamp, @function; stamp: lfence; rdtsc; ret", BY_POINTER)],
    ids=["called", "cramped", "behind_data", "before_table", "with_label", "typed"])
def test_an_instruction_in_assembly_with_no_size_is_given_again(tmp_path, code, call):
    shop = Workshop(tmp_path)
    before = f"""asm(".text; .byte 0xcc; .hidden stamp, table; {code};"
                     "table: .byte 0x0f, 0x31, 0x90, 0x90, 0x90, 0xc3");
                 extern "C" unsigned stamp();
                 extern "C" [[gnu::visibility("hidden")]] const volatile char table[];"""
    step = f'luck += {call}; if (table[0] != 0x0f) tickrec_fail("the table has changed");'
    file = shop.play(shop.build(world("unsigned luck = 0;", step, before)), 100)
    assert shop.json("rerun", file, code=None)["verdict"] == "identical"


@pytest.mark.parametrize("source, options, words", [
    (world("unsigned luck = 0;", f"luck += {BY_POINTER};",
           """asm(".text; .byte 0xcc; .hidden stamp; stamp: lfence; rdtsc; ret");
              extern "C" unsigned stamp();"""), [], ".type"),
    (engine("", "std::thread([&] { drops = {int(__builtin_ia32_rdtsc())}; }).join();",
            "#include <thread>"), ["--tickrec-own-memory"], "a thread of the game's own")],
    ids=["may_be_data", "engines_thread"])
def test_a_press_is_told_of_one_that_cannot_be_recorded(tmp_path, source, options, words):
    shop = Workshop(tmp_path)
    built = shop.build(source, options=options)
    answer = serve(built, shop.new_folder(), 100, (), 50, shop.env).stderr.splitlines()[-1]
    assert "rdtsc" in answer and words in answer
    allowed = {**shop.env, "TICKREC_ALLOW_IMPORTS": "rdtsc"}
    assert "cannot be re-run" not in serve(built, shop.new_folder(), 100, (), 50, allowed).stderr


@pytest.mark.parametrize("padding", [".p2align 4; nop", "int3; int3"], ids=["nop", "int3"])
def test_an_aligned_table_after_a_call_stays_as_it_is(tmp_path, padding):
    shop = Workshop(tmp_path)
    before = f"""asm(".text; .byte 0xcc; .hidden find, table;"
                     "find: lea table(%rip), %rax; test %rsp, %rsp; jz 1f; ret; 1: call abort@plt;"
                     "{padding}; table: .byte 0x0f, 0x31, 0x90, 0x90, 0x90, 0xc3");
                 extern "C" const char* find();"""
    shop.play(shop.build(world("", 'if (*find() != 0x0f) tickrec_fail("changed");', before)), 10)
