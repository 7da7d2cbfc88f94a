"""A kill or a pause from outside is never a verdict on the game."""
import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from api_client import Client
from harness import BIN, COULD_NOT_RUN, DIFFERS, OK, PATIENCE_S, Program, run, wait_until
from processes import children_of
from workshop import Workshop, edited, mark_in, world

# It cannot leave step 50 until its output has been read, which is more than a pipe holds.
TALKER = world("int steps = 0;", """
    ++steps;
    for (int line = 0; n == 50 && line < 3000; ++line) fprintf(stderr, "%099d\\n", line);""",
               headers=["cstdio"])
SLEEPER = world("int steps = 0;", "if (++steps == 50) sleep(4);", headers=["unistd.h"])


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def talker(shop):
    game = shop.build(TALKER)
    return game, shop.play(game, 100)


def state_of(pid, file):
    """Empty if the process has gone."""
    try:
        return Path(f"/proc/{pid}/{file}").read_text()
    except OSError:
        return ""


def writing_players(parent):
    return [pid for pid in children_of(parent.pid) if state_of(pid, "syscall").startswith("1 0x2 ")]


def rerun_and_disturb(shop, numbers, *arguments, command="rerun"):
    """Sends each signal to a new player that is in step 50. Returns the code and the output."""
    words = [BIN / "tickrec", command, *arguments, "--game-output", "--step-timeout", "1min"]
    with subprocess.Popen(words, env=shop.env, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True) as rerun:
        try:
            hit = set()
            for number in numbers:
                player = wait_until(lambda: set(writing_players(rerun)) - hit, "one waits").pop()
                hit.add(player)
                os.kill(player, number)
            output, errors = rerun.communicate(timeout=PATIENCE_S)
        finally:
            rerun.kill()
    return rerun.returncode, output or errors.splitlines()[-1]


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM, signal.SIGABRT, signal.SIGSEGV,
                                    signal.SIGSTOP], ids=lambda number: number.name)
def test_a_rerun_whose_player_is_disturbed_starts_again(shop, talker, number):
    game, file = talker
    code, output = rerun_and_disturb(shop, [number], file, "--build", game)
    assert (code, output[:13]) == (0, "No difference")


def test_a_player_that_is_killed_every_time_is_an_error(shop, talker):
    code, output = rerun_and_disturb(shop, 3 * [signal.SIGKILL], talker[1])
    assert code == COULD_NOT_RUN and "from outside" in output


@pytest.mark.parametrize("command, flags", [
    ("history", ["steps"]), ("inspect", ["steps", "--step", "60"])])
def test_a_view_of_the_world_outlasts_a_kill(shop, talker, command, flags):
    undisturbed = shop.tickrec(command, talker[1], *flags).stdout
    assert rerun_and_disturb(shop, [signal.SIGKILL], talker[1], *flags,
                             command=command) == (0, undisturbed)


def test_a_signal_before_the_game_is_loaded_is_not_its_crash(shop, talker):
    strace = ["strace", "-f", "-o", shop.new_folder() / "calls", "-e", "trace=prctl"]
    if shutil.which("strace") is None or run(*strace, "true", env=None, code=None).returncode != 0:
        pytest.skip("strace cannot run here")
    # A player names itself before it has a handler for any signal.
    done = run(*strace, "-e", "inject=prctl:signal=SIGABRT:when=1", BIN / "tickrec", "rerun",
               talker[1], env=shop.env, code=COULD_NOT_RUN)
    assert "before it had loaded the game. That says nothing of the game" in done.stderr


@pytest.fixture
def cgroup():
    """A new one, of version 2."""
    try:
        mount = next(path for path in (Path("/sys/fs/cgroup"), Path("/sys/fs/cgroup/unified"))
                     if (path / "cgroup.controllers").exists())
        own = Path("/proc/self/cgroup").read_text().partition("0::/")[2].strip()
        folder = Path(tempfile.mkdtemp(prefix="tickrec-test-", dir=mount / own))
    except (StopIteration, OSError):
        pytest.skip("no cgroup can be made here")
    yield folder
    wait_until(lambda: "populated 0" in (folder / "cgroup.events").read_text(), "it is empty")
    folder.rmdir()


def test_a_player_that_its_cgroup_freezes_has_not_hung(shop, talker, cgroup):
    with subprocess.Popen([BIN / "tickrec", "rerun", talker[1], "--game-output", "--step-timeout",
                           "2s"], env=shop.env, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as rerun:
        try:
            player, = wait_until(lambda: writing_players(rerun), "a player waits")
            (cgroup / "cgroup.procs").write_text(str(player))
            (cgroup / "cgroup.freeze").write_text("1")
            with contextlib.suppress(subprocess.TimeoutExpired):
                rerun.communicate(timeout=4)
            (cgroup / "cgroup.freeze").write_text("0")
            rerun.communicate(timeout=PATIENCE_S)
        finally:
            rerun.kill()
    assert rerun.returncode == 0


def test_a_game_that_waits_for_its_output_to_be_read_has_not_hung(shop, talker):
    game, file = talker
    with subprocess.Popen([BIN / "tickrec", "rerun", file, "--build", game, "--game-output",
                           "--step-timeout", "2s"], env=shop.env, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as rerun:
        wait_until(lambda: writing_players(rerun), "a player waits")
        time.sleep(4)
        rerun.communicate(timeout=PATIENCE_S)
    assert rerun.returncode == 0


def test_a_pause_is_not_a_checks_time(shop, talker):
    check = shop.check("for _ = 1, 1e7 do end expect(true)")
    rerun = Program(shop.folder, "paused", [BIN / "tickrec", "rerun", talker[1], *check], shop.env)
    try:
        ticks = Path(f"/proc/{rerun.start().process.pid}/stat")
        wait_until(lambda: int(ticks.read_text().split()[13]) > 10, "the check has run for a while")
        rerun.signal(signal.SIGSTOP)
        time.sleep(6)
        rerun.signal(signal.SIGCONT)
        assert rerun.wait() == 0
    finally:
        rerun.kill()


@pytest.mark.parametrize("name", ["SIGKILL", "SIGTERM"])
def test_a_patch_that_kills_itself_has_crashed(shop, talker, name):
    source = edited(TALKER, "++steps;", f"if (++steps == 20) raise({name});")
    patch = shop.build("#include <csignal>\n" + source)
    report = shop.json("rerun", talker[1], "--build", patch, code=DIFFERS)
    assert (report["verdict"], report["patched"]["stop"]["step"]) == ("crashed", 20)


def test_a_worker_neither_stores_nor_remembers_a_kill(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    mark, api = mark_in(cluster, shop.build(SLEEPER), 100), Client(cluster)

    def kill_the_sleeping_player():
        def sleeping():
            return [pid for pid in worker.children() if "nanosleep" in state_of(pid, "wchan")]
        os.kill(wait_until(sleeping, "a player is in step 50")[0], signal.SIGKILL)

    worker = cluster.add("worker").start()
    kill_the_sleeping_player()
    wait_until(lambda: cluster.json("show", mark)["proof"] != "saved", "the mark has a proof")
    assert cluster.json("show", mark)["proof"] == "verified"

    view = f"marks/{mark}/rerun/inspect?path=steps"
    api.connection.request("GET", f"/api/v1/{view}",
                           headers={"Authorization": f"Bearer {api.token}"})
    kill_the_sleeping_player()
    api.connection.getresponse().read()
    assert api.json("GET", view)["value"] == 100


def test_a_world_that_the_machine_will_not_let_grow_has_not_diverged(shop):
    game = shop.build(world("std::vector<char> pile;", "if (n == 50) pile.reserve(1'500'000'000);",
                            headers=["vector"]))
    file = shop.play(game, 100)
    done = run("prlimit", "--data=1200000000", BIN / "tickrec", "rerun", file, env=shop.env,
               code=COULD_NOT_RUN)
    assert "no memory for its world" in done.stderr and "says nothing of the game" in done.stderr


def test_no_limit_on_memory_makes_a_game_fail_to_load(shop):
    game = shop.build(world("uint64_t cycles = 0;", "cycles = __builtin_ia32_rdtsc();"))
    file = shop.play(game, 10)
    for megabytes in range(40, 200, 4):
        done = run("prlimit", f"--data={megabytes << 20}", BIN / "tickrec", "rerun", file,
                   env=shop.env, code=None)
        assert done.returncode in (OK, COULD_NOT_RUN), done.stderr
