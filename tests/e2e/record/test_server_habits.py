"""A room is recorded whatever else its server does with its process."""
import os
import shutil
import signal
from pathlib import Path

import pytest

from harness import BIN, wait_until
from obedient import ERRAND, OTHER_ERRAND, room_environment

CAP_IPC_LOCK, NOBODY = 14, 65534


def fifo(folder):
    os.mkfifo(folder / "fifo")
    return folder / "fifo"


def failure_of(cluster, server):
    """The mark of how it ended, or None. Its uplink logs each that it makes."""
    server.wait()
    lines = [line for line in (server.home / "server.log").read_text().splitlines()
             if "room failed" in line and "hung" not in line]
    if not lines:
        return None

    def listed():
        marks = cluster.json("marks", "--session", server.session)["marks"]
        return [mark for mark in marks if "hung" not in mark["note"]]
    mark, = wait_until(listed, "the mark is listed")
    return cluster.json("show", mark["id"])


@pytest.fixture
def in_cluster(serve, shared_cluster, tmp_path):
    """With a cache of its own, since a machine marks only a few failures that are alike."""
    def start(env=(), **options):
        own = room_environment(shared_cluster, TICKREC_CACHE=str(tmp_path / "cache"), **dict(env))
        return serve(env=own, **options)
    return start


# ---- The build ----

def test_the_build_that_ran_is_stored_though_another_took_its_place(serve, tmp_path):
    game = shutil.copy(ERRAND, tmp_path / "game.so")
    server = serve(game=game, config=fifo(tmp_path), opens=False)
    with open(tmp_path / "fifo", "w"):
        os.rename(shutil.copy(OTHER_ERRAND, tmp_path / "new.so"), game)
    server.expect_open()
    server.do("play", 20)
    server.save()
    server.finish()
    server.expect_identical()


def test_a_room_does_not_open_if_its_build_was_changed_in_place(serve, tmp_path):
    game = shutil.copy(ERRAND, tmp_path / "game.so")
    server = serve(game=game, config=fifo(tmp_path), opens=False)
    with open(tmp_path / "fifo", "w"), open(game, "ab") as file:
        file.write(b"more")
    assert server.hear().startswith("error")
    assert "was overwritten" in (tmp_path / "server.log").read_text()


@pytest.mark.parametrize("mode", ["wb", "r+b"], ids=["as_cp_does", "in_place"])
def test_a_room_keeps_its_build_though_the_file_is_written_over(serve, tmp_path, mode):
    game = shutil.copy(ERRAND, tmp_path / "game.so")
    server = serve(game=game)
    server.do("play", 20)
    with open(game, mode) as file:
        file.write(bytes(ERRAND.stat().st_size))
    server.do("play", 20)
    server.save()
    server.finish()
    server.expect_identical()


def test_a_second_room_is_refused_while_the_server_keeps_the_first_game_loaded(serve):
    server = serve()
    server.do("dlopen")
    server.finish()
    server.do("close")
    assert "dlclose" in server.ask("open")


# ---- on_hash ----

@pytest.mark.parametrize("order", ["light", "rewrite"])
def test_an_action_that_on_hash_adds_is_logged_and_applied(serve, order):
    server = serve(echo=1)
    for _ in range(5):
        server.step(order)
    server.do("play", 3)
    added = server.describe()["added"]
    server.save()
    server.finish()
    server.expect_identical()
    # One that was added after the last step is still waiting.
    assert server.json("inspect", server.file, "applied")["value"] in (added, added - 1)


def test_no_action_is_applied_twice_when_on_hash_throws(serve):
    server = serve(throw=3, unpaced=1)
    answers = [server.ask("play", 1, 1, 8) for _ in range(8)]
    assert sum("no hash log" in answer for answer in answers) == 1
    server.save()
    server.finish()
    assert server.json("inspect", server.file, "applied")["value"] == 8


# ---- The next uplink ----

def expect_next_uplink_to_save(server):
    server.do("play", 10)
    server.signal_uplink(signal.SIGKILL)
    wait_until(lambda: server.describe()["restarts"], "another starts")
    server.do("play", 10)
    server.press()
    while (answer := server.ask("answer", 100)) == "pending":
        assert server.describe()["restarts"] == 1
    assert answer.startswith("saved")
    server.finish()


def test_the_next_uplink_starts_after_the_server_changes_its_folder(in_cluster, shared_cluster,
                                                                    tmp_path):
    shutil.copy(shared_cluster.folder / "room.toml", tmp_path)
    server = in_cluster(env={"TICKREC_CONFIG": "room.toml"})
    server.do("chdir", "/")
    expect_next_uplink_to_save(server)


def test_the_next_uplink_starts_though_the_settings_can_no_longer_be_read(in_cluster,
                                                                          shared_cluster, tmp_path):
    settings = shutil.copy(shared_cluster.folder / "room.toml", tmp_path)
    server = in_cluster(env={"TICKREC_CONFIG": settings})
    os.remove(settings)
    expect_next_uplink_to_save(server)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")
def test_the_next_uplink_starts_as_a_user_who_can_reach_neither_settings_nor_program(in_cluster,
                                                                                     tmp_path):
    (tmp_path / "private").mkdir(mode=0o700)
    program = shutil.copy(BIN / "tickrec", tmp_path / "private")
    server = in_cluster(env={"TICKREC_PROGRAM": program})
    server.do("setuid", NOBODY)
    expect_next_uplink_to_save(server)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")
def test_the_next_uplink_goes_on_with_a_folder_that_the_new_user_may_not_write(serve):
    server = serve()
    server.do("setuid", NOBODY)
    expect_next_uplink_to_save(server)


def test_the_next_uplink_starts_in_a_server_without_standard_error(serve):
    expect_next_uplink_to_save(serve(before="exec 2>&-"))


def test_finish_outlasts_an_uplink_that_is_killed_in_a_server_that_reaps_its_children(serve):
    server = serve(reaper=1)
    server.signal_uplink(signal.SIGSTOP)
    server.do("play", 20)
    server.press()
    assert server.ask("finish", 0) == "false"
    server.signal_uplink(signal.SIGKILL)
    server.finish()
    assert server.ask("answer", 0).startswith("saved")


# ---- Endings ----

@pytest.mark.parametrize("habit, order, note", [
    ({"global": 1}, "exit", "called exit() in step 11"),
    ({"loader": 1}, "exit", "called exit() in step 11"),
    ({"loader": 1}, "overflow", "crashed at step 11"),
    ({"fault": "finish"}, "crash", "crashed at step 11"),
    ({}, "exit-in-job", "called exit() in step 11"),
    ({"global": 1}, "exit-in-job", "called exit() in step 11"),
], ids=str)
def test_a_step_that_fails_is_marked(in_cluster, shared_cluster, habit, order, note):
    server = in_cluster(env={"TICKREC_JOB_THREADS": "2"}, **habit)
    server.do("play", 10)
    server.begin_step(order)
    mark = failure_of(shared_cluster, server)
    assert mark and note in mark["note"] and mark["backtrace"]
    assert "exit" not in order or server.wait() == 3


@pytest.mark.parametrize("address", [0, 4096])
def test_a_call_through_a_bad_pointer_is_marked_and_reaches_the_servers_handler(
        in_cluster, shared_cluster, address):
    server = in_cluster(fault="finish")
    server.do("play", 10)
    server.begin_step(f"call {address}")
    mark = failure_of(shared_cluster, server)
    assert mark and "crashed at step 11" in mark["note"] and "errand" in mark["backtrace"]
    assert server.wait() == 4


def test_so_does_a_return_from_a_smashed_stack(in_cluster, shared_cluster):
    server = in_cluster(fault="finish")
    server.do("play", 10)
    server.begin_step("smash")
    assert "crashed at step 11" in failure_of(shared_cluster, server)["note"]
    assert server.wait() == 4


@pytest.mark.parametrize("habit", [{}, {"global": 1}], ids=str)
def test_a_handler_may_call_exit(in_cluster, shared_cluster, habit):
    server = in_cluster(term=1, **habit)
    server.do("play", 10)
    server.process.terminate()
    assert server.wait() == 0
    assert failure_of(shared_cluster, server) is None


@pytest.mark.parametrize("steps_after", [0, 10])
def test_a_fault_from_which_the_server_recovers_is_no_crash(in_cluster, shared_cluster,
                                                            steps_after):
    server = in_cluster(fault="recover")
    for _ in range(2):
        server.do("play", 10)
        server.do("fault")
    server.do("play", steps_after)
    server.process.terminate()
    assert failure_of(shared_cluster, server) is None


@pytest.mark.parametrize("handler", ["nest", "escape"])
@pytest.mark.parametrize("order, finishes", [("fault", True), ("fault", False),
                                             ("fault-elsewhere", True)])
def test_nor_is_one_whose_handler_leaves_the_signal_mask_as_it_is(in_cluster, shared_cluster,
                                                                  handler, order, finishes):
    server = in_cluster(fault=handler)
    server.do("play", 10)
    server.do(order)
    if finishes:
        server.finish()
    server.process.terminate()
    assert failure_of(shared_cluster, server) is None


@pytest.mark.parametrize("handler", ["nest", "escape"])
def test_nor_is_one_on_another_thread_if_the_server_never_finishes(in_cluster, shared_cluster,
                                                                   handler):
    server = in_cluster(fault=handler)
    server.do("play", 10)
    server.do("fault-elsewhere")
    server.process.terminate()
    assert failure_of(shared_cluster, server) is None


def test_a_crash_is_marked_though_the_server_is_stopped_during_its_report(in_cluster,
                                                                          shared_cluster):
    server = in_cluster(fault="report")
    server.do("play", 10)
    assert server.ask("fault-elsewhere") == "reporting"
    server.process.terminate()
    assert "SIGSEGV" in failure_of(shared_cluster, server)["note"]


@pytest.mark.parametrize("order", ["fault", "fault-elsewhere"])
def test_a_crash_between_steps_is_marked_though_its_reporter_finishes(in_cluster, shared_cluster,
                                                                      order):
    server = in_cluster(fault="finish")
    server.do("play", 10)
    server.tell(order)
    assert "crashed at step 10" in failure_of(shared_cluster, server)["note"]


def test_a_kill_is_not_given_the_backtrace_of_an_earlier_hang(in_cluster, shared_cluster, tmp_path):
    server = in_cluster()
    server.do("play", 10)
    server.begin_step(f"wait {fifo(tmp_path)}")
    with open(tmp_path / "fifo", "w"):
        wait_until(lambda: "hung" in (tmp_path / "server.log").read_text(), "the hang is marked")
    assert server.hear() == "ok"
    server.do("play", 10)
    server.process.kill()
    mark = failure_of(shared_cluster, server)
    assert "killed" in mark["note"] and not mark.get("backtrace")


@pytest.mark.parametrize("when", ["before", "after"])
def test_a_slow_step_sends_nothing_to_the_servers_own_handler_of_sigurg(in_cluster, tmp_path, when):
    server = in_cluster(urgent=when)
    server.do("play", 10)
    server.begin_step(f"wait {fifo(tmp_path)}")
    with open(tmp_path / "fifo", "w"):
        wait_until(lambda: "room failed" in (tmp_path / "server.log").read_text(), "it is marked")
    assert server.hear() == "ok"


# ---- Limits of the process ----

def test_a_server_may_lock_its_memory(serve):
    capabilities = Path("/proc/self/status").read_text().split("CapEff:")[1].split()[0]
    if not int(capabilities, 16) >> CAP_IPC_LOCK & 1:
        pytest.skip("this user may not lock that much memory")
    server = serve(locked=1)
    for _ in range(3):
        server.step("dig")
    server.save()
    server.finish()
    server.expect_identical()


def test_a_limit_on_files_is_named_and_kills_no_server(serve):
    assert "ulimit -f" in serve(before="ulimit -f 1000000", opens=False).hear()


def test_a_core_dump_leaves_out_what_is_shared_with_the_uplink(serve):
    mappings = Path(f"/proc/{serve().process.pid}/smaps").read_text()
    flags = mappings.split("tickrec-link")[1].split("VmFlags:")[1].splitlines()[0]
    assert "dd" in flags.split()


def test_a_press_that_names_another_session_is_refused(serve):
    earlier, server = serve(), serve()
    server.do("play", 10)
    assert f"tickrec mark {earlier.session} --step 10" in server.ask("press", 1, 0, earlier.session)
    server.do("press", 1, 0, server.session)
    assert server.answer()[0] == "saved"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_so_is_one_for_another_session_that_names_none(serve):
    """Its client saw step 10 of the earlier room. The SDK gets the same calls as for this one's."""
    for server in (serve(), serve()):
        server.do("play", 10)
    assert server.ask("press", 1, 0) != "ok"


def test_a_profiled_room_names_its_code_as_perf_expects(serve):
    server = serve(before="export TICKREC_WRITE_MARKS=off")
    server.step("dig")
    server.save()
    path = f"/tmp/perf-{server.process.pid}.map"
    with open(path) as names, open(f"/proc/{server.process.pid}/maps") as maps:
        os.unlink(path)
        address = next(int(line.split()[0], 16) for line in names if "swap_deep_in_stack" in line)
        mapping = next(words for words in map(str.split, maps)
                       if address < int(words[0].split("-")[1], 16))
    assert mapping[1] == "r-xp" and mapping[5:] == []
