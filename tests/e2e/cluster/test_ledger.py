"""The ledger's keepers die, move and are copied, and an operator mends what they cannot."""
import shutil
import signal

import pytest

from harness import BIN, COULD_NOT_RUN, REFUSED, Cluster, clean_environment, run, wait_until
from recordings import Recorded


def keepers(cluster, with_quorum=False):
    ledger = cluster.json("status", code=None).get("ledger", {})
    return set(ledger.get("keepers", []) if ledger.get("confirmed") or not with_quorum else [])


def wait_for_keepers(cluster, count):
    """The keepers, once there are so many and all of them run."""
    def running():
        named = keepers(cluster, with_quorum=True)
        found = [r for r in cluster.recorders if r.listen in named and r.process.poll() is None]
        return len(found) == len(named) == count and found
    return wait_until(running, f"the ledger has {count} keepers")


def owned_mark(cluster):
    [mark] = Recorded(cluster, 100, steps=200).marks
    cluster.tickrec("edit", mark, "--owner", "ana")
    return mark


def owner(cluster, mark):
    return cluster.json("show", mark, code=None).get("facts", {}).get("owner")


def start_copy(cluster, original):
    copy = cluster.add("recorder")
    shutil.copytree(original.data, copy.data)
    copy.start()
    wait_until(lambda: "recorder ready" in copy.log.read_text(), "the copy runs")
    return copy


def test_edits_go_on_while_any_one_keeper_is_frozen(make_cluster):
    cluster = make_cluster(recorders=5, gateways=1)
    mark = owned_mark(cluster)
    for keeper in wait_for_keepers(cluster, 5):
        keeper.signal(signal.SIGSTOP)
        cluster.tickrec("edit", mark, "--owner", keeper.name)
        keeper.signal(signal.SIGCONT)
        assert owner(cluster, mark) == keeper.name


def test_a_dead_keeper_is_replaced_so_that_another_may_die(make_cluster):
    cluster = make_cluster(recorders=6, gateways=1)
    mark = owned_mark(cluster)
    for _ in range(2):
        wait_for_keepers(cluster, 5)[0].kill()
    assert owner(cluster, mark) == "ana"
    cluster.tickrec("edit", mark, "--owner", "bo")


@pytest.mark.parametrize("size, dead", [(3, 1), (5, 2)])
def test_machines_that_took_the_quorum_with_them_are_replaced_and_drained(make_cluster, size, dead):
    cluster = make_cluster(recorders=size, gateways=1)
    mark = owned_mark(cluster)
    lost = wait_for_keepers(cluster, size)[:dead]
    for keeper in lost:
        keeper.kill()
    wait_until(lambda: cluster.json("status", code=None).get("silent_recorders") == dead,
               "they are missed")
    cluster.recorders = [cluster.add("recorder").start() if recorder in lost else recorder
                         for recorder in cluster.recorders]
    cluster.wait_ready()
    for keeper in lost:
        cluster.tickrec("drain", keeper.name)
    wait_for_keepers(cluster, size)
    cluster.tickrec("edit", mark, "--status", "fixed")
    assert owner(cluster, mark) == "ana"


def test_a_lost_quorum_is_rebuilt_with_every_mark(make_cluster, tmp_path):
    cluster = make_cluster(recorders=5, gateways=1)
    kept, released = owned_mark(cluster), owned_mark(cluster)
    cluster.tickrec("release", released)
    lost = wait_for_keepers(cluster, 5)[:2]
    assert not cluster.json("rebuild")["needed"]
    for keeper in lost:
        keeper.kill()
    refused = cluster.tickrec("edit", kept, "--status", "fixed", code=COULD_NOT_RUN).stderr
    assert "tickrec drain" in refused and all(keeper.listen in refused for keeper in lost)
    cluster.tickrec("rerun", Recorded(cluster, 100, steps=200).marks[0])

    run(BIN / "tickrec", "init", tmp_path / "other", "--gateways", "127.0.0.1:9",
        env=clean_environment(tmp_path))
    assert "not this cluster's key" in cluster.tickrec(
        "rebuild", "--dir", tmp_path / "other", code=COULD_NOT_RUN).stderr
    assert not cluster.json("rebuild", "--dry-run")["rebuilt"]
    done = cluster.json("rebuild")
    assert done["rebuilt"] and not done["may_have_lost_changes"]
    cluster.tickrec("edit", kept, "--status", "fixed")
    wait_until(lambda: cluster.tickrec("rerun", released, code=None).returncode == 0, "it is back")
    assert owner(cluster, kept) == owner(cluster, released) == "ana"


def test_emptied_recorders_wait_for_a_survivor_that_only_a_gateways_disk_names(tmp_path):
    cluster = Cluster(tmp_path / "cluster", recorders=3, gateways=1)
    try:
        cluster.start()
        [gateway], survivor = cluster.gateways, cluster.add("recorder").start()
        owned_mark(cluster)
        note = gateway.data / "ledger-note"
        wait_until(lambda: note.exists() and note.read_bytes().count(survivor.listen.encode()) > 1,
                   "the gateway has noted it as admitted, and as a member")
        for server in (gateway, survivor, *cluster.recorders):
            server.kill()
        gateway.start()
        wait_until(lambda: keepers(cluster), "the gateway serves")
        for recorder in cluster.recorders:
            shutil.rmtree(recorder.data)
            recorder.start()
        waits = f'no ledger is founded while this recorder is silent" address={survivor.listen}'
        wait_until(lambda: all(waits in r.log.read_text() for r in cluster.recorders), "they wait")
        cluster.wait_ready()
        [mark] = Recorded(cluster, 100, steps=200).marks
        cluster.tickrec("edit", mark, "--owner", "bo", code=COULD_NOT_RUN)

        assert cluster.json("rebuild")["rebuilt"]
        wait_until(lambda: cluster.json("status", code=None).get("ledger", {}).get("confirmed"),
                   "the ledger takes changes")
        cluster.tickrec("edit", mark, "--owner", "bo")
    finally:
        cluster.close()


def test_emptied_recorders_wait_for_keepers_that_only_their_caches_name(tmp_path):
    cluster = Cluster(tmp_path / "cluster", recorders=3, gateways=1)
    try:
        cluster.start()
        seeds = [*cluster.recorders]
        survivors = [cluster.add("recorder").start() for _ in range(2)]
        cluster.recorders += survivors
        wait_for_keepers(cluster, 5)
        mark = owned_mark(cluster)

        def notes():
            found = (cluster.folder / ".cache/tickrec/recorders").glob("*/ledger-note")
            return sum(all(s.listen.encode() in n.read_bytes() for s in survivors) for n in found)
        wait_until(lambda: notes() == 5, "each recorder has noted the keepers")
        for server in (*cluster.gateways, *cluster.recorders):
            server.kill()
        for server in (*cluster.gateways, *seeds):
            shutil.rmtree(server.data)
            server.start()
        waits = f'no ledger is founded while this recorder is silent" address={survivors[0].listen}'
        wait_until(lambda: all(waits in r.log.read_text() for r in seeds), "they wait")
        assert not keepers(cluster, with_quorum=True)

        for survivor in survivors:
            survivor.start()
        wait_until(lambda: owner(cluster, mark) == "ana", "the edit is shown again")
    finally:
        cluster.close()


def test_a_mistyped_id_is_known_to_change_nothing_while_a_recorder_is_silent(make_cluster):
    cluster = make_cluster(recorders=5, gateways=2)
    mark = owned_mark(cluster)
    wait_for_keepers(cluster, 5)[0].kill()
    wait_until(lambda: cluster.json("status")["silent_recorders"] == 1, "it is missed")
    typo = "0123456789"
    for command in (["edit", typo, "--owner", "bo"], ["release", mark, typo],
                    ["release", "--undo", typo]):
        said = cluster.tickrec(*command, code=COULD_NOT_RUN).stderr
        assert f"no mark {typo}" in said and "taken effect" not in said
    assert "released" not in cluster.json("show", mark)


def test_status_warns_that_a_full_bin_is_not_purged_with_no_quorum(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, budget="40MB")
    for seed in range(12):
        room = cluster.spawn(BIN / "synthetic-room", "--steps=10", "--unpaced", "--players=2",
                             "--mark=10", "--world-mb=3", "--unique-percent=100", f"--seed={seed}",
                             f"--map={seed}")
        wait_until(lambda: room.events("answer"), "F8 is answered")
    wait_until(lambda: "of their share" in cluster.tickrec("status").stdout, "the share fills")
    cluster.tickrec("release", "--all", "--yes")
    assert "F8 may be refused" not in cluster.tickrec("status").stdout
    cluster.recorders[0].kill()
    wait_until(lambda: "F8 may be refused" in cluster.tickrec("status").stdout, "status warns")


def test_a_folder_at_another_address_counts_only_once_it_is_said_to_have_moved(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    mark = owned_mark(cluster)
    original = cluster.recorders[0]
    assert original.stop() == 0
    copy = start_copy(cluster, original)
    wait_until(lambda: f"tickrec move {copy.listen}" in cluster.tickrec("status", code=None).stdout,
               "status says what to do")
    assert " of 3 recorders up" in cluster.tickrec("status").stdout
    cluster.tickrec("edit", mark, "--status", "fixed", code=COULD_NOT_RUN)
    assert "tickrec move" in cluster.tickrec("rebuild", code=REFUSED).stderr

    assert cluster.json("move", copy.listen)["moved"]
    cluster.recorders[0] = copy
    wait_for_keepers(cluster, 3)
    assert owner(cluster, mark) == owner(cluster, owned_mark(cluster)) == "ana"
    original.start()
    wait_until(lambda: "is fenced" in original.log.read_text(), "the original hears of it")


def test_a_backup_with_its_own_credentials_opens_and_is_made_a_cluster(make_cluster, tmp_path):
    live = make_cluster(recorders=3, gateways=1)
    mark = owned_mark(live)
    live.wait_until_in_use()
    drill = Cluster(tmp_path / "drill", recorders=3, gateways=1)
    try:
        for original, copy in zip(live.recorders, drill.recorders):
            assert original.stop() == 0
            shutil.copytree(original.data, copy.data)
            original.start()
        for server in drill.init().servers.values():
            server.start()
        wait_until(lambda: owner(drill, mark) == "ana", "the backup shows the mark")
        drill.tickrec("rerun", mark)
        drill.tickrec("release", mark, code=COULD_NOT_RUN)

        drill.tickrec("move", *[recorder.listen for recorder in drill.recorders])
        wait_for_keepers(drill, 3)
        drill.tickrec("admit", drill.gateways[0].listen)
        drill.tickrec("release", mark)
        live.tickrec("rerun", mark)
    finally:
        drill.close()
