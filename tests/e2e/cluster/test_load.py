"""The load driver: it passes the product, fails a broken one, and leaves nothing behind."""
import contextlib
import json
import os
import signal
import subprocess
import time

import pytest

from harness import BIN, BUILD, PATIENCE_S, SOURCE, clean_environment, run, wait_until
from processes import processes_with

HELD, FAILED, COULD_NOT_RUN = range(3)
NO_SPEEDS = "--report-tick", "--report-answered"
TINY = """
duration_s = {duration_s}
[cluster]
budget_mb = 100
{cluster}
[[rooms]]
world_mb = 0.2
step_cpu_ms = 0.1
dirty_pattern = "sweep"
{rooms}
[marks]
per_s = 3
lead_s = 1
{marks}
{more}
"""


def tiny(duration_s=4, cluster="", rooms="players = 4", marks="", more=""):
    return TINY.format(**locals())


def event(**keys):
    return "[[events]]\n" + "".join(f"{key} = {json.dumps(keys[key])}\n" for key in keys)


class Driver:
    def __init__(self, folder):
        self.folder = folder
        self.workload = folder / "workload.toml"
        self.scratch = folder / "scratch"
        self.env = clean_environment(folder)

    def command(self, report="report.json"):
        return [BIN / "tickrec-load", "run", self.workload, *NO_SPEEDS,
                "--dir", self.scratch, "--report", self.folder / report]

    def run(self, workload, *options, code=HELD, **variables):
        """The report. Skips the test once it is seen that a workload that needs root is refused."""
        self.workload.write_text(workload)
        needs_root = any(f'"{kind}"' in workload for kind in ("partition", "slow", "power_loss"))
        if needs_root and os.geteuid() != 0:
            refused = run(*self.command(), env=self.env, code=COULD_NOT_RUN)
            assert "needs root" in refused.stderr
            pytest.skip("this workload's faults need root")
        run(*self.command(), *options, env={**self.env, **variables}, code=code)
        assert not self.leftovers()
        return json.loads((self.folder / "report.json").read_text())

    def processes(self):
        """Every process that has this test's home folder."""
        return list(processes_with("HOME", self.folder).values())

    def leftovers(self):
        return self.processes() + list(self.scratch.glob("*"))


@pytest.fixture
def driver(tmp_path):
    return Driver(tmp_path)


def failed_gates(report):
    return {gate["name"] for gate in report["gates"] if gate["enforced"] and not gate["held"]}


def tick_gate(report):
    return next(gate for gate in report["gates"] if gate["name"] == "Tick")


# A mark has three copies, and repair has a minute. So each run takes two away, in its own manner.
@pytest.mark.parametrize("losses", [{"destroy"}, {"old_disk", "corrupt"}, {"old_disk", "destroy"}],
                         ids=["machines", "disks", "a disk and then a machine"])
def test_every_gate_holds_through_every_kind_of_event(driver, losses):
    workload = (SOURCE / "bench/workloads/small.toml").read_text()
    if "destroy" not in losses:
        workload = (workload[:workload.rindex("[[events]]")]
                    + event(at_s=1, kind="old_disk", for_s=3) + event(at_s=23, kind="corrupt"))
    elif "old_disk" in losses:
        workload = (workload[:workload.rindex("[[events]]")]
                    + event(at_s=1, kind="old_disk", for_s=16)
                    + event(at_s=18, kind="destroy", target="old_mark_holder", for_s=3))
    report = driver.run(workload, "--audit-all")
    assert set(report["faults"]) == losses | {
        "crash", "lose_log", "partition", "pause", "power_loss", "restart", "slow"}
    assert report["prefilled_marks"] == 10
    assert report["audit"]["reruns"] == report["audit"]["held"] >= 10
    assert report["patched_reruns"] > 0 and report["screenshots"]["stored"] > 0
    assert report["evicted_bytes"] > 0
    assert report["repair_ms"]["count"] == len(losses - {"corrupt"})
    assert sum(group["presses"] for group in report["groups"]) == report["presses"]
    classes = ("", "_at_fault", "_in_burst", "_at_start")
    apart = report["after_room_ended"] + report.get("cut_off_by_crash", 0)
    assert sum(report["ack_ms" + c]["count"] for c in classes) == report["presses"] - apart


def test_every_gate_holds_while_recorders_page_out_every_room_that_has_ended(driver):
    workload = (SOURCE / "bench/workloads/small.toml").read_text()
    workload = workload.replace("[cluster]", "[cluster]\nidle_memory_mb = 0")
    report = driver.run(workload, "--audit-all")
    assert report["audit"]["reruns"] == report["audit"]["held"] >= 10
    assert report["evicted_bytes"] > 0 and report["paged_out_sessions"] > 0


def test_rooms_that_leave_a_crashed_recorder_have_not_left_a_healthy_one(driver):
    crash = event(at_s=6, kind="crash", target="new_mark_holder", for_s=20)
    report = driver.run(tiny(duration_s=20, cluster="machines = 6\nrecorders = 6", more=crash))
    assert report["left"]["struck"] >= 1


def test_repair_is_not_asked_of_presses_that_die_with_their_rooms_and_holders(driver):
    faults = (event(at_s=2, kind="pause", target="any_recorder", for_s=7)
              + event(at_s=8, kind="destroy", target="any_recorder", count=2, for_s=1))
    report = driver.run(tiny(duration_s=10, cluster="machines = 6\nrecorders = 3",
                             rooms="count = 3\nplayers = 2", marks="prefill = 3", more=faults))
    assert 0 < report["unsaved_marks_destroyed"] <= report["cut_off_by_crash"]
    assert report["repair_ms"]["count"] == 1


def test_bursts_hit_as_many_marks_as_they_name(driver):
    bursts = (event(at_s=1, kind="rerun_burst", count=3, for_s=1)
              + event(at_s=5, kind="release_burst", count=2))
    report = driver.run(tiny(duration_s=6, marks="prefill = 4", more=bursts))
    assert report["old_mark_rerun_ms"]["count"] == 3 and report["releases"] == 2


def test_a_new_build_replaces_rooms_and_their_marks_re_run(driver):
    report = driver.run(tiny(more=event(at_s=1, kind="new_build", target="top_room")))
    assert report["faults"] == {"new_build": 1} and report["rooms"] > report["run"]["rooms"]
    assert report["f8_to_rerun_ms_at_fault"]["count"] > 0


@pytest.mark.parametrize("rooms", ["steps_per_s = 128", "load_s = 0.2", "least_age_s = 100"])
def test_fast_slowly_loading_and_old_rooms_are_driven_too(driver, rooms):
    workload = tiny(rooms=f"players = 4\n{rooms}", marks="patched_percent = 100",
                    more="[clients]\nscreenshot_clients = 1\nscreenshot_kb = 1")
    report = driver.run(workload.replace("sweep", "drifting"))
    assert report["patched_reruns"] > 0 and report["shortened"] == 0


def test_ashfall_rooms_are_driven_too(driver):
    report = driver.run(tiny(rooms='game = "ashfall"\nplayers = 4', marks="patched_percent = 100",
                             more="[clients]\nscreenshot_clients = 1\nscreenshot_kb = 1"))
    assert report["patched_reruns"] > 0 and report["screenshots"]["listed"] > 0


def test_brawl_rooms_are_driven_too_and_held_to_targets_of_their_own(driver):
    light = "[[rooms]]\nworld_mb = 0.2\nplayers = 4"
    report = driver.run(tiny(rooms='game = "brawl"', marks="patched_percent = 100\nzipf = 5",
                             more=light))
    assert [group["heavy"] for group in report["run"]["groups"]] == [True, False]
    assert report["heavy"]["patched_reruns"] > 0 and report["heavy"]["g_ms"] > 0
    assert report["heavy"]["steps"] + report["light"]["steps"] == report["steps"]


def test_a_partition_really_cuts_a_room_off(driver):
    cut = event(at_s=1, kind="partition", target="top_room", for_s=3)
    report = driver.run(tiny(duration_s=5, more=cut))
    # No answer can come before the partition ends, however fast the product is.
    assert report["ack_ms_at_fault"]["max"] > 1000


def test_the_control_runs_the_same_rooms_without_recording(driver):
    report = driver.run(tiny(duration_s=2), "--unrecorded")
    assert report["steps"] > 0 and report["presses"] == 0 and report["peak_disk_mb"] == 0


@pytest.mark.parametrize("game", ["synthetic", "ashfall", "brawl"])
def test_a_control_plays_the_same_steps_and_is_counted_apart(driver, game):
    workload = tiny(rooms=f'game = "{game}"\nplayers = 4')
    report = driver.run(workload, "--with-control")
    assert report["control"]["steps"] == report["added_cpu_us"]["count"] == report["steps"] > 0
    assert report["control"]["added_cpu_us"]["count"] == report["steps"]
    assert sum(report.get("excess_slow_steps", {}).values()) == (
        report["slow_steps"] - report["control"]["slow_steps"])
    assert "against the control's" in tick_gate(report)["evidence"] or not tick_gate(report)["held"]


def test_the_tick_gate_fails_work_on_a_timer(driver):
    report = driver.run(tiny(), "--build", BUILD / "broken", BUG="hashes_on_a_timer")
    assert report["priced_us"]["max"] > 65_000 * report["prices"]["kb_ns"]["p50"] / 1000 * 0.99
    assert not tick_gate(report)["held"] and "priced at" in tick_gate(report)["evidence"]


def test_the_tick_gate_fails_a_wait_for_a_page(driver):
    report = driver.run(tiny(duration_s=8), "--build", BUILD / "broken", BUG="waits_for_a_page")
    assert not tick_gate(report)["held"] and "longest sleep" in tick_gate(report)["evidence"]


@pytest.mark.parametrize("bug, workload, count, gate", [
    ("acknowledges_before_syncing",
     tiny(more=event(at_s=3.9, kind="power_loss", target="all_recorders"),
          marks="rerun_percent = 0"), "lost_marks", "Durable"),
    ("drops_an_action", tiny(), "hash_mismatches", "Exact"),
    ("skips_the_gap_check",
     tiny(rooms="players = 0", more=event(at_s=2, kind="lose_log", target="top_room")),
     "reruns_across_gap", "No guessing"),
    ("misses_a_written_page", tiny(), "hash_mismatches", "Exact"),
    ("reports_the_wrong_step", tiny(marks="patched_percent = 100"), "wrong_patch_reports", "Exact"),
], ids=lambda value: value if "\n" not in value else "")
def test_a_broken_product_fails(driver, bug, workload, count, gate):
    broken = ["--build", BUILD / "broken"]
    driver.run(workload, *broken)
    report = driver.run(workload, *broken, code=FAILED, BUG=bug)
    assert report[count] > 0 and gate in failed_gates(report)


def test_no_saved_mark_is_excused_its_repair_for_having_no_copy_left(driver):
    faults = (event(at_s=2, kind="crash", target="top_room", for_s=1)
              + event(at_s=6, kind="destroy", target="all_recorders", for_s=1))
    report = driver.run(tiny(duration_s=10, cluster="machines = 6\nrecorders = 3",
                             marks="prefill = 3\nrerun_percent = 0", more=faults), code=FAILED)
    assert report["repairs_unfinished"] == 1 and report["lost_marks"] >= 3
    assert report.get("unsaved_marks_destroyed", 0) <= report.get("cut_off_by_crash", 0)


def test_a_mark_that_gateways_leave_out_is_unlisted_and_not_lost(driver, tmp_path):
    build = tmp_path / "build"
    (build / "bin").mkdir(parents=True)
    (build / "games").symlink_to(BUILD / "games")
    for program in BIN.glob("synthetic-*"):
        (build / "bin" / program.name).symlink_to(program)
    (build / "bin/tickrec").write_text(
        f'#!/bin/sh\n[ $1 != marks ] || set -- "$@" --tester nobody\nexec {BIN}/tickrec "$@"\n')
    (build / "bin/tickrec").chmod(0o755)
    report = driver.run(tiny(duration_s=2, marks="prefill = 3"), "--build", build, code=FAILED)
    assert failed_gates(report) == {"Answered"}
    assert report["unlisted_marks"] == report["audit"]["held"] >= 3


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_run_leaves_nothing(driver, number):
    driver.workload.write_text(tiny(duration_s=600))
    with subprocess.Popen(driver.command(), env=driver.env) as running:
        try:
            wait_until(lambda: any("uplink" in line for line in driver.processes()), "a room runs")
        finally:
            running.send_signal(number)
        assert running.wait(PATIENCE_S) in (COULD_NOT_RUN, -signal.SIGKILL)
    wait_until(lambda: not driver.leftovers(), "nothing is left")


def test_a_run_that_is_stopped_and_continued_goes_on(driver):
    driver.workload.write_text(tiny())
    with subprocess.Popen(driver.command(), env=driver.env) as running:
        wait_until(lambda: any("uplink" in line for line in driver.processes()), "a room runs")
        running.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, running.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        running.send_signal(signal.SIGCONT)
        assert running.wait(5 * PATIENCE_S) == HELD


def test_a_mistake_is_named_by_key_and_line(driver):
    driver.workload.write_text("seed = 1\n[marks]\nper_second = 2\n")
    done = run(*driver.command(), env=driver.env, code=COULD_NOT_RUN)
    assert "line 3: `per_second`" in done.stderr


def run_on_separate_machines(driver, machines, victim=None):
    """The drivers' exit codes. The victim's is killed once the load is over."""
    pid = os.getpid()
    hosts = driver.folder / "hosts"
    hosts.write_text("".join(f"127.{1 + i}.{pid >> 8 & 255}.{pid & 255}:7900\n" for i in range(6)))
    credentials = driver.folder / "credentials"
    run(BIN / "tickrec", "init", credentials, "--gateways", "unused:1", env=driver.env)

    start = int(time.time()) + 20
    with contextlib.ExitStack() as stack:
        drivers = [stack.enter_context(subprocess.Popen(
            [*driver.command(f"{i}.json"), "--hosts", hosts, "--index", str(i),
             "--start", str(start), "--credentials", credentials, "--audit-s", "35"],
            env=driver.env))
            for i in range(machines)]
        for each in drivers:
            stack.callback(each.terminate)
        if victim is not None:
            time.sleep(start + 10 - time.time())
            drivers[victim].kill()
        return [each.wait(2 * PATIENCE_S) for each in drivers]


def test_separate_machines_destroy_the_holders_of_a_new_mark(driver):
    driver.workload.write_text(tiny(
        cluster="recorders = 5", rooms="count = 6\nplayers = 2",
        more=event(at_s=1, kind="destroy", target="new_mark_holder", count=2)))
    assert run_on_separate_machines(driver, 6) == 6 * [HELD]
    run(BIN / "tickrec-load", "merge", *NO_SPEEDS, "--report", driver.folder / "all.json",
        *driver.folder.glob("?.json"), env=driver.env)
    report = json.loads((driver.folder / "all.json").read_text())
    assert report["faults"] == {"destroy": 2} and report["repair_ms"]["count"] == 1
    assert report["rooms"] == 6 + 2 and report["rerun_pieces"]["max"] >= 1
    phases = report["presses_time"]["all"]["phases_ms"]
    assert all(phases[name]["max"] > 0 for name in ("save", "command", "find", "dispatch", "play"))
    for machines in report["machines_time"].values():
        assert sum(machines["percent"].values()) > 99 and machines["packets_per_s"]["max"] > 0
    assert any("gateway" in kind for kind in report["machines_time"])


def test_separate_machines_keep_the_ledger_of_one_that_is_destroyed(driver):
    machines = 6
    driver.workload.write_text(tiny(
        cluster="recorders = 5", rooms="count = 6\nplayers = 2", marks="prefill = 6",
        more=event(at_s=2, kind="destroy") + event(at_s=1, kind="pause", target="new_mark_holder")))
    plan = json.loads(run(BIN / "tickrec-load", "plan", driver.workload, env=driver.env).stdout)
    [victim] = plan["owner_faults"][0]["machines"]
    codes = run_on_separate_machines(driver, machines, victim)
    assert codes == [-signal.SIGKILL if i == victim else HELD for i in range(machines)]

    reports = sorted(driver.folder.glob("?.json"))
    merge = [BIN / "tickrec-load", "merge", *NO_SPEEDS, "--report", driver.folder / "all.json"]
    run(*merge, *reports, env=driver.env)
    report = json.loads((driver.folder / "all.json").read_text())
    assert report["presses"] == plan["presses"]
    assert report["audit"]["held"] == report["acknowledged"] + 6
    assert report["faults"] == {"destroy": 1, "pause": 1}
    assert "machines_missing" in run(*merge, *reports[1:], env=driver.env, code=FAILED).stdout
