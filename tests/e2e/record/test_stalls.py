"""A step stalls for long enough to get a hang's mark, and then goes on."""
import contextlib
import json
import os
import random
import signal
from types import SimpleNamespace

import pytest

from duel import Desk, build, read_output
from harness import BIN, run, wait_until
from obedient import ERRAND, Server, room_environment
from recordings import wait_until_kept

STALLED = 150


def rerun(server):
    return json.loads(run(BIN / "tickrec", "rerun", server.file, "--json", env=server.env,
                          code=None).stdout)


def marks_of(cluster, origin):
    return {mark["id"] for mark in cluster.json("marks")["marks"] if mark["origin"] == origin}


@pytest.fixture(scope="module", params=[200_000, 10], ids=["alone_in_its_run", "first_of_its_run"])
def stalled(request, shared_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("level")
    (folder / "level").write_bytes(random.Random(1).randbytes(request.param))
    (folder / "gate").touch()
    earlier = marks_of(shared_cluster, "hang")
    server = shared_cluster.spawn("duel-server", build("stalling"), folder, "", 300)
    hang, = wait_until(lambda: marks_of(shared_cluster, "hang") - earlier, "the hang is marked")
    (folder / "gate").unlink()
    assert server.wait() == 0
    room = read_output(server.output.read_text())
    wait_until_kept(shared_cluster, room.session, 300)
    return SimpleNamespace(hang=hang, session=room.session, hashes=room.hashes)


def expect_exact(report, stalled, last):
    assert (report["verdict"], report["last_step"]) == ("identical", last)
    assert not report["unverified_steps"] and not report["outlived_live_room"]
    assert report["hashes"] == [stalled.hashes[s] for s in range(report["first_step"], last + 1)]


def test_the_hangs_mark_reruns_through_its_aftermath(shared_cluster, stalled, tmp_path):
    def exported_with_aftermath():
        shared_cluster.tickrec("export", stalled.hang, "-o", tmp_path / "hang.tickrec")
        return Desk(tmp_path).tickrec("rerun", tmp_path / "hang.tickrec", "--to", 300, code=None
                                      ).returncode == 0
    wait_until(exported_with_aftermath, "the aftermath re-runs")
    report = Desk(tmp_path).json("rerun", tmp_path / "hang.tickrec", "--to", 300, "--hashes")
    expect_exact(report, stalled, 300)


def test_a_later_mark_needs_nothing_but_its_own_holds(shared_cluster, stalled, tmp_path):
    mark = shared_cluster.json("mark", stalled.session, "--step", 250)["id"]
    shared_cluster.tickrec("export", mark, "-o", tmp_path / "later.tickrec")
    expect_exact(Desk(tmp_path).json("rerun", tmp_path / "later.tickrec", "--hashes"), stalled, 250)


def test_the_session_reruns_across_the_step(shared_cluster, stalled):
    report = shared_cluster.json("rerun", stalled.session, "--from", 100, "--to", 200, "--hashes")
    expect_exact(report, stalled, 200)


def test_the_hangs_mark_opens_before_the_step_and_reruns_when_widened(shared_cluster, stalled):
    assert shared_cluster.json("inspect", stalled.hang)["step"] == STALLED - 1
    shared_cluster.tickrec("mark", stalled.hang, "--before", "5min")
    assert shared_cluster.json("inspect", stalled.hang)["step"] == STALLED - 1
    shared_cluster.tickrec("mark", stalled.hang, "--after", "2s")
    expect_exact(shared_cluster.json("rerun", stalled.hang, "--hashes"), stalled, STALLED + 60)


@pytest.mark.parametrize("size", [5, 3000, 200_000])
def test_a_step_may_crash_after_it_has_hung(make_cluster, tmp_path, size):
    cluster = make_cluster(recorders=3, gateways=1)  # A machine marks only a few such hangs.
    (tmp_path / "level").write_bytes(b"fatal".ljust(size))
    (tmp_path / "gate").touch()
    cluster.spawn("duel-server", build("stalling"), tmp_path, "", 300)
    wait_until(lambda: marks_of(cluster, "hang"), "the hang is marked")
    (tmp_path / "gate").unlink()
    crash, = wait_until(lambda: marks_of(cluster, "crash"), "the crash is marked")
    cluster.tickrec("mark", crash, "--before", "1min")
    assert cluster.json("inspect", crash)["step"] == STALLED - 1
    assert f"crashed in step {STALLED}" in cluster.tickrec("rerun", crash).stdout


@pytest.mark.parametrize("size", [200_000, 5 << 20])
def test_each_mark_of_a_step_has_all_that_it_had_read(make_cluster, tmp_path, size):
    """The step reads a level, stalls, reads another file and crashes."""
    cluster = make_cluster(recorders=3, gateways=1)
    level, more, gate = tmp_path / "level", tmp_path / "more", tmp_path / "gate"
    level.write_bytes(random.Random(1).randbytes(size))
    more.write_text("more")
    os.mkfifo(gate)
    with contextlib.closing(Server(tmp_path, room_environment(cluster))) as server:
        server.do("play", 10)
        for order in (f"read {level}", f"wait {gate}", f"read {more}"):
            server.do("act", order)
        server.begin_step("crash")
        hang, = wait_until(lambda: marks_of(cluster, "hang"), "the hang is marked")
        cluster.tickrec("export", hang, "-o", tmp_path / "hang.tickrec")
        assert level.read_bytes()[size // 2:][:32] in (tmp_path / "hang.tickrec").read_bytes()
        gate.write_text("")
        gate.unlink()
        crash, = wait_until(lambda: marks_of(cluster, "crash"), "the crash is marked")
    assert "crashed in step 11" in cluster.tickrec("rerun", crash).stdout


def test_a_killed_rooms_mark_is_verified_again_when_widened(make_cluster, tmp_path):
    """Its last step would have gone on to read a file."""
    def await_proof():
        wait_until(lambda: cluster.json("show", mark)["proof"] == "verified", "it is verified")

    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    gate = tmp_path / "gate"
    os.mkfifo(gate)
    with contextlib.closing(Server(tmp_path, room_environment(cluster))) as server:
        server.do("play", 1200)
        server.do("act", f"wait {gate}")
        server.begin_step(f"read {tmp_path}/server.log")
        with open(gate, "w"):
            server.process.kill()
            server.wait()
    gate.unlink()
    mark, = wait_until(lambda: marks_of(cluster, "crash"), "the kill is marked")
    await_proof()
    cluster.tickrec("mark", mark, "--before", "40s")
    wait_until(lambda: "proof_steps" in str(cluster.json("show", mark)["edits"]), "it is re-run")
    await_proof()


def test_a_hang_that_goes_on_reading_is_not_blamed_on_the_outside(serve, tmp_path):
    (tmp_path / "brake").touch()
    server = serve()
    server.do("play", 10)
    server.begin_step(f"draw {tmp_path}/brake")
    wait_until(lambda: b"hung" in server.file.read_bytes(), "the hang is marked")
    server.process.send_signal(signal.SIGSTOP)
    (tmp_path / "brake").unlink()
    report = rerun(server)
    assert report["verdict"] == "inconclusive" and "record ends" in report["reason"]


def test_nor_is_one_that_reads_now_and_then(serve, tmp_path):
    os.mkfifo(tmp_path / "gate")
    server = serve()
    server.do("play", 10)
    server.begin_step(f"brood {tmp_path}/gate")
    wait_until(lambda: b"hung" in server.file.read_bytes(), "the hang is marked")
    server.process.send_signal(signal.SIGSTOP)
    (tmp_path / "gate").unlink()
    report = rerun(server)
    assert report["verdict"] == "inconclusive" and "record ends" in report["reason"]


def test_a_crash_after_more_reading_than_a_step_can_log_is_inconclusive(serve, tmp_path):
    with open(tmp_path / "level", "wb") as level:
        level.truncate(520 << 20)
    server = serve()
    server.do("play", 10)
    server.do("act", f"read {tmp_path}/level")
    server.begin_step("crash")
    server.wait()
    report = rerun(server)
    assert report["verdict"] == "inconclusive" and "step 11 cannot be played" in report["reason"]


def test_a_later_record_of_a_step_may_be_smaller(make_cluster, tmp_path):
    """What the step had read ahead as it stalled is taken back before it crashes."""
    cluster = make_cluster(recorders=3, gateways=1)
    pack, more, gate = tmp_path / "pack", tmp_path / "more", tmp_path / "gate"
    pack.write_bytes(random.Random(1).randbytes(4 << 20))
    more.write_text("more")
    os.mkfifo(gate)
    with contextlib.closing(Server(tmp_path, room_environment(cluster))) as server:
        server.do("play", 10)
        for order in (f"skim {pack}", f"wait {gate}", f"read {more}"):
            server.do("act", order)
        server.begin_step("crash")
        wait_until(lambda: marks_of(cluster, "hang"), "the hang is marked")
        gate.write_text("")
        gate.unlink()
        crash, = wait_until(lambda: marks_of(cluster, "crash"), "the crash is marked")
    assert "crashed in step 11" in cluster.tickrec("rerun", crash).stdout


def test_a_room_that_is_killed_after_a_gap_has_a_mark_of_the_steps_before_it(serve):
    server = serve()
    server.do("play", 10)
    server.save()
    uplink = server.uplink()
    signal.pidfd_send_signal(uplink, signal.SIGSTOP)
    server.do("play", 80, 16, 60_000)
    server.do("play", 5)
    server.process.kill()
    signal.pidfd_send_signal(uplink, signal.SIGCONT)
    server.wait()
    report = rerun(server)
    assert report["verdict"] == "inconclusive" and "failed in step 95" in report["reason"]
    patched = run(BIN / "tickrec", "rerun", server.file, "--build", ERRAND, "--json",
                  env=server.env, code=None)
    assert json.loads(patched.stdout)["verdict"] == "inconclusive"
