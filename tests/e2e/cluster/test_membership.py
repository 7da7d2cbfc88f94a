"""F8 and re-runs while zones are retired or renamed, folders are copied, and addresses change."""
import json
import shutil
import socket

import pytest

from forwarding import Forwarder
from harness import BIN, REFUSED, Cluster, Program, wait_until
from recordings import Recorded, newest_step
from wire import endpoint

PRESSES = ",".join(map(str, range(30, 20_000, 30)))


@pytest.fixture
def empty(tmp_path):
    """A cluster that has a gateway, and is not started yet."""
    cluster = Cluster(tmp_path / "cluster", recorders=0, gateways=1)
    yield cluster
    cluster.close()


def expect_a_later_press_to_be_saved(room):
    since = newest_step(room)
    answer = wait_until(lambda: next((a for a in room.events("answer")
                                      if a.get("last_step", 0) > since), None), "F8 is saved")
    assert len(answer["holders"]) >= 3
    return answer


def test_f8_goes_on_once_a_zone_has_been_drained(empty):
    zones = ["new"] * 3 + ["old"] * 2
    empty.recorders = [empty.add("recorder", zone=zone) for zone in zones]
    empty.start()
    running = empty.room("--mark", PRESSES)
    expect_a_later_press_to_be_saved(running)
    for recorder in empty.recorders[3:]:
        empty.tickrec("drain", recorder.name)
        recorder.kill()
    expect_a_later_press_to_be_saved(running)
    expect_a_later_press_to_be_saved(empty.room("--mark", PRESSES))


@pytest.mark.parametrize("new_zone", [["--zone=rack"], []])
def test_f8_goes_on_once_the_only_zone_has_another_name_or_none(empty, new_zone):
    empty.recorders = [empty.add("recorder", zone="cellar") for _ in range(3)]
    empty.start()
    running = empty.room("--mark", PRESSES)
    expect_a_later_press_to_be_saved(running)
    for recorder in empty.recorders:
        assert recorder.stop() == 0
        recorder.arguments[-1:] = new_zone
        recorder.start()
    expect_a_later_press_to_be_saved(running)


def test_recorders_that_start_together_on_copies_of_one_folder_meet(empty):
    first, *others = [empty.add("recorder") for _ in range(3)]
    for server in others:
        del empty.servers[server.name]
    empty.recorders = [first]
    empty.start()
    assert first.stop() == 0
    empty.recorders += others
    for server in empty.recorders:
        server.arguments.append("--recorders=" + ",".join(r.listen for r in empty.recorders))
        if server is not first:
            shutil.copytree(first.data, server.data)
    empty.gateways[0].kill()
    for server in empty.recorders:
        server.start()
    wait_until(lambda: all("recorder ready" in r.log.read_text() for r in others), "they run")
    empty.gateways[0].start()
    empty.wait_ready()
    mark = expect_a_later_press_to_be_saved(empty.room("--mark", PRESSES))["mark"]
    empty.gateways[0].kill()
    for server in empty.recorders:
        wait_until(lambda: empty.tickrec("rerun", mark, "--recorders", server.listen,
                                         code=None).returncode == 0, f"{server.name} finds it")


def heard_by(cluster, gateway):
    done = cluster.tickrec("status", "--json", "--gateways", gateway.listen, code=None)
    return sum(bool(r["up"]) for r in json.loads(done.stdout).get("recorders", []))


def test_a_gateway_behind_a_balancer_is_heard_again_after_a_restart(empty):
    empty.gateways.append(empty.add("gateway"))
    first, second = empty.gateways
    sent_to_second = []

    def dial():
        try:
            return socket.create_connection(endpoint(first.listen))
        except ConnectionRefusedError:
            sent_to_second.append(None)
            return socket.create_connection(endpoint(second.listen))
    balancer = Forwarder(socket.create_server((empty.ip, 0)), dial)
    address = "{}:{}".format(*balancer.listener.getsockname())
    empty.recorders = [empty.add("recorder", gateways=address) for _ in range(3)]
    empty.start()
    sent_to_second.clear()
    first.kill()
    wait_until(lambda: len(sent_to_second) >= 3, "it leads to the other")
    first.start()
    wait_until(lambda: heard_by(empty, first) == 3, "it hears them all")
    balancer.close()


def test_gateways_that_give_one_name_are_both_reported_to(tmp_path):
    cluster = Cluster(tmp_path / "cluster", recorders=3, gateways=2)
    for gateway in cluster.gateways:
        gateway.arguments.append(f"--advertise={cluster.ip}:20999")
    try:
        cluster.start()
        assert [heard_by(cluster, gateway) for gateway in cluster.gateways] == [3, 3]
    finally:
        cluster.close()


def test_a_drain_that_someone_undoes_does_not_exit_as_if_it_were_done(empty):
    empty.recorders = [empty.add("recorder") for _ in range(3)]
    Recorded(empty.start(), 100, steps=200)
    empty.recorders.append(empty.add("recorder", mark_share=0.000001).start())
    empty.wait_ready()
    waiting = Program(empty.folder, "drain", [BIN / "tickrec", "drain", "recorder-1"],
                      empty.env).start()
    empty.programs.append(waiting)
    wait_until(lambda: any(one["draining"] for one in empty.json("status")["recorders"]),
               "the drain has begun")
    empty.tickrec("drain", "recorder-1", "--undo")
    assert waiting.wait() == REFUSED


def test_a_drain_that_stands_still_says_what_it_waits_for(empty):
    empty.recorders = [empty.add("recorder", zone=zone) for zone in ["north"] * 3 + ["south"]]
    Recorded(empty.start(), 100, steps=200)
    empty.recorders.append(empty.add("recorder", zone="south").start())
    empty.wait_ready()
    empty.recorders[-1].kill()
    waiting = Program(empty.folder, "drain", [BIN / "tickrec", "drain", "recorder-4"],
                      empty.env).start()
    empty.programs.append(waiting)
    wait_until(lambda: "1 of 5 recorders cannot be heard" in waiting.log.read_text(), "it says why")
    assert "in two zones" in waiting.log.read_text()
    empty.recorders[-1].start()
    assert waiting.wait() == 0
