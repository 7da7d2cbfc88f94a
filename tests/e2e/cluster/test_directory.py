"""Rule 17: rooms start, and marks are saved, found and re-run, with no gateway."""
import re
import signal
import time

import pytest

from harness import COULD_NOT_RUN, wait_until
from recordings import Recorded, expect_exact, holders_of, session_of, wait_for_step

LEASE_S = 2.5  # For up to this long after its last quorum, the ledger lets a holder confirm.


# The larger fleet has registrars, and in the smaller each look-up asks everybody.
@pytest.fixture(params=[6, 20])
def cluster(make_cluster, request):
    return make_cluster(recorders=request.param)


def kill_gateways(cluster):
    for gateway in cluster.gateways:
        gateway.kill()


def marked_room(cluster):
    room = cluster.room("--players", 2, "--lead-steps", 90, "--mark", 120)
    answer = room.wait_for("answer")[0]
    assert answer.get("mark"), answer
    return room, answer


def refusal(cluster, mark):
    return cluster.tickrec("rerun", mark, code=COULD_NOT_RUN).stderr


def expect_unknown_mark(cluster, dead):
    """Each refusal counts the dead recorders as unheard, and any that were late."""
    def counts_only_the_dead():
        said = refusal(cluster, "0" * 20)
        told = re.search(r"there is no mark|(\d+) of the recorders cannot be heard", said)
        assert told and (unheard := int(told[1] or 0)) >= dead, said
        return unheard == dead
    wait_until(counts_only_the_dead, "the others answer in time")


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_new_room_is_recorded_and_rerun(cluster, fault):
    for gateway in cluster.gateways:
        gateway.signal(fault)
    room, answer = marked_room(cluster)
    wait_for_step(room, 150)
    expect_exact(cluster, room, answer["mark"])
    expect_exact(cluster, room, answer["mark"][:8])
    expect_exact(cluster, room, session_of(room)[:8], "--from", 125, "--to", 145)
    expect_unknown_mark(cluster, dead=0)


def last_holder_with_three_machines_down(cluster, answer):
    last, *others = holders_of(cluster, answer)
    bystander = next(r for r in cluster.recorders if r.listen not in answer["holders"])
    kill_gateways(cluster)
    for recorder in [*others, bystander]:
        recorder.kill()
    return last


def expect_exact_and_confirmed_only_by_a_quorum(cluster, room, mark):
    expect_exact(cluster, room, mark)
    if len(cluster.recorders) >= 9:
        wait_until(lambda: cluster.json("rerun", mark)["ledger_confirmed"], "there is a leader")
    else:
        time.sleep(LEASE_S)
        said = cluster.tickrec("rerun", mark).stderr
        assert "may be incomplete" in said and "may have been released or widened" in said


@pytest.mark.parametrize("gateways_restart", [False, True])
def test_a_mark_reruns_from_its_last_holder_with_three_machines_down(cluster, gateways_restart):
    room, answer = marked_room(cluster)
    last_holder_with_three_machines_down(cluster, answer)
    for gateway in cluster.gateways if gateways_restart else []:
        gateway.start()
    expect_exact_and_confirmed_only_by_a_quorum(cluster, room, answer["mark"])
    expect_unknown_mark(cluster, dead=3)


@pytest.mark.parametrize("gateways_restart", [False, True])
def test_a_last_holder_that_has_restarted_opens_the_mark(cluster, gateways_restart):
    room, answer = marked_room(cluster)
    last = last_holder_with_three_machines_down(cluster, answer)
    last.kill()
    for server in [last, *(cluster.gateways if gateways_restart else [])]:
        server.start()
    wait_until(lambda: cluster.tickrec("rerun", answer["mark"], code=None).returncode == 0,
               "the last holder is up")
    expect_exact_and_confirmed_only_by_a_quorum(cluster, room, answer["mark"])


def test_a_release_is_told_though_every_holder_missed_it(cluster):
    mark = Recorded(cluster, 100, steps=200).marks[0]
    listed = {holder["address"] for holder in cluster.json("show", mark)["holders"]}
    holders = [recorder for recorder in cluster.recorders if recorder.listen in listed]
    for holder in holders:
        holder.kill()
    while len(cluster.recorders) == 6 and len(holders) > 1:  # Or the ledger has no quorum.
        holders.pop().start()
    wait_until(lambda: cluster.tickrec("release", mark, code=None).returncode == 0, "released")
    kill_gateways(cluster)
    for holder in holders:
        holder.start()

    def is_told():
        done = cluster.tickrec("rerun", mark, code=None)
        told = done.returncode == COULD_NOT_RUN and "was released by" in done.stderr
        excuse = "The ledger did not answer" if done.returncode == 0 else "unreachable"
        assert told or excuse in done.stderr
        return told
    for _ in range(5):
        wait_until(is_told, "the ledger answers in the 0.4 s that a re-run gives it")
