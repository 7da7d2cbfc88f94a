"""Known issues of a cluster. Each test asserts the right behaviour in its last line."""
import contextlib
import shutil
import signal

import pytest

from harness import OK, wait_until
from obedient import Server, room_environment
from recordings import Recorded
from test_access import start_gateway_with_revoked_file

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_a_mark_keeps_its_aftermath_though_its_rooms_machine_is_lost(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    with contextlib.closing(Server(tmp_path, room_environment(cluster))) as server:
        server.do("play", 100)
        mark = server.save()
        server.signal_uplink(signal.SIGSTOP)
        server.do("play", 20)
    shutil.rmtree(cluster.unsent, ignore_errors=True)
    wait_until(lambda: cluster.json("marks")["marks"], "it is listed")
    assert cluster.tickrec("rerun", mark, "--to", 120, code=None).returncode == OK


def test_a_released_mark_does_not_rerun_though_all_its_holders_missed_that(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    holders, others = cluster.recorders, [cluster.add("recorder").start() for _ in range(6)]
    cluster.recorders = holders + others
    cluster.wait_for_ledger()
    for holder in holders:
        holder.kill()
    wait_until(lambda: cluster.tickrec("release", mark, code=None).returncode == OK, "it goes")
    for server in cluster.gateways + others:
        server.kill()
    for holder in holders:
        holder.start()

    def answer():
        done = cluster.tickrec("rerun", mark, code=None)
        return (done.returncode == OK or "was released" in done.stderr) and done
    assert wait_until(answer, "the holders answer").returncode != OK


def test_a_released_marks_steps_do_not_open_by_their_session(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    room = Recorded(cluster, 100, steps=200)
    cluster.tickrec("release", "--now", "--yes", room.marks[0])
    assert cluster.tickrec("rerun", room.session, "--step", 100, code=None).returncode != OK


def test_a_machine_that_has_reached_no_sound_server_refuses_a_revoked_certificate(lan):
    _, desk = start_gateway_with_revoked_file(lan)
    laptop = lan.add("laptop")
    shutil.copy(desk.folder / "studio/operator.toml", laptop.folder)
    laptop.env["TICKREC_CONFIG"] = "operator.toml"
    said = laptop.shell("tickrec marks --gateways thief:7400", code=None).stderr
    assert "certificate was revoked" in said
