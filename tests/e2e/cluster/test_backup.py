"""`backup` and `recover`: marks outlive every recorder's disk, with their ids and edits."""
import fcntl
import json
import re
import shutil
import signal
import time

import pytest

from api_client import Client
from harness import COULD_NOT_RUN, OK, REFUSED, wait_until
from recordings import Recorded, session_of

KEPT_KEYS = ["id", "session", "step", "note", "tester", "tags", "origin", "room", "window", "facts",
             "made_unix_ms"]


@pytest.fixture
def make_small(make_cluster):
    return lambda **more: make_cluster(recorders=3, gateways=1, **more)


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "backup"


def record(cluster, *steps, seed=1):
    """Marks made by command, which gain no hold later."""
    session = Recorded(cluster, steps=300, more=["--seed", seed, "--world-mb", 4,
                                                 "--unique-percent", 100]).session
    return [cluster.json("mark", session, "--step", step, "--before=1s", "--tag=t")["id"]
            for step in steps]


def listed(cluster):
    marks = cluster.json("marks", "--limit=0")["marks"]
    for mark in marks:
        mark["facts"] = {key: value for key, value in mark["facts"].items() if value}
    return {mark["id"]: {key: mark[key] for key in KEPT_KEYS} for mark in marks}


def wait_for_ledger(cluster):
    wait_until(lambda: cluster.json("marks", code=None).get("ledger", {}).get("confirmed"),
               "the ledger answers")


def wait_for_copies(cluster, *marks):
    def has_all(mark):
        holds = cluster.json("show", mark, code=None).get("holds")
        return holds and all(len(hold["holders"]) >= 3 for hold in holds)
    wait_until(lambda: all(map(has_all, marks)), "each hold has its copies")


def back_up(cluster, folder, *flags, code=OK):
    wait_for_ledger(cluster)
    return cluster.json("backup", folder, *flags, code=code)


def recover(cluster, folder, *marks, code=OK):
    wait_for_ledger(cluster)
    return cluster.json("recover", folder, *marks, code=code)


def counts(report):
    return {key: count for key in ["added", "updated", "unchanged", "released", "pruned",
                                   "restored", "present"] if (count := report.get(key))}


def objects_in(folder):
    return sorted(folder.glob("objects/??/*"))


def reruns(cluster, target):
    return cluster.json("rerun", target)["verdict"] == "identical"


def destroy_disks(cluster, recorders):
    for recorder in recorders:
        recorder.kill()
        if recorder in cluster.recorders or recorder.data.exists():  # A gateway may have none yet.
            shutil.rmtree(recorder.data)
    for recorder in recorders:
        recorder.start()


@pytest.mark.parametrize("into", ["a new cluster", "the emptied one"])
def test_marks_come_back_with_their_ids_and_edits(make_small, folder, into):
    old = make_small()
    pressed, (widened, cleared) = Recorded(old, 100, 200, steps=300).marks, record(old, 150, 250)
    old.spawn("synthetic-room-hooks", "--steps=90", "--unpaced",
              "--crash-at=90").wait_with_descendants()
    wait_until(lambda: len(listed(old)) == 5, "the crash is marked")
    old.tickrec("edit", pressed[0], "--owner=ana", "--status=open", "--ticket=http://t/1")
    old.tickrec("edit", cleared, "--owner=bo", "--status=open")
    assert counts(back_up(old, folder)) == {"added": 5}
    old.tickrec("edit", pressed[0], "--status=fixed")
    old.tickrec("edit", cleared, "--owner", "")
    old.tickrec("mark", widened, "--before=4s", "--after=2s")
    before = listed(old)
    assert back_up(old, folder)["updated"] >= 3

    if into == "a new cluster":
        old.close()
        shutil.rmtree(old.folder, ignore_errors=True)
        new = make_small()
    else:
        destroy_disks(old, old.recorders)
        new = old
        new.gateways[0].kill()
        shutil.rmtree(new.gateways[0].data, ignore_errors=True)
        new.gateways[0].start()
        new.wait_ready()
    assert counts(recover(new, folder)) == {"restored": 5}
    wait_until(lambda: listed(new) == before, "each is listed as it was")
    assert all(reruns(new, mark) for mark in before)


def test_a_backup_copies_only_what_is_new_and_needs_no_cluster(make_small, folder):
    cluster = make_small()
    first, = record(cluster, 100)
    whole = back_up(cluster, folder)["copied_bytes"]
    assert whole == sum(path.stat().st_size for path in objects_in(folder))
    again = back_up(cluster, folder)
    assert (counts(again), again["copied_bytes"]) == ({"unchanged": 1}, 0)
    second = cluster.json("mark", listed(cluster)[first]["session"], "--step=200")["id"]
    assert counts(back_up(cluster, folder, "--tag=t")) == {"unchanged": 1}
    more = back_up(cluster, folder)
    assert counts(more) == {"added": 1, "unchanged": 1} and more["copied_bytes"] < whole / 10
    assert folder.stat().st_mode & 0o077 == 0
    assert reruns(cluster, cluster.json("import", folder / f"marks/{first}.tickrec")["mark"])
    cluster.close()
    assert reruns(cluster, folder / f"marks/{second}.tickrec")


def test_recovering_undoes_nothing_and_backing_up_forgets_nothing(make_small, folder):
    old, new = make_small(), make_small()
    edited, binned, purged, waiting = marks = record(old, 50, 100, 150, 200)
    for mark in marks:
        old.tickrec("edit", mark, "--owner=ana", "--status=open")
    back_up(old, folder)
    assert counts(recover(new, folder, edited[:12], binned, purged)) == {"restored": 3}
    wait_for_copies(new, edited, binned, purged)
    assert back_up(new, folder, "--prune")["marks"] == 4

    new.tickrec("edit", edited, "--owner", "", "--status=fixed")
    new.tickrec("release", binned)
    new.tickrec("release", purged, "--now", "--yes")
    assert counts(recover(new, folder)) == {"restored": 1, "present": 1, "released": 2}
    assert {mark: each["facts"] for mark, each in listed(new).items()} == {
        edited: {"status": "fixed"}, waiting: {"owner": "ana", "status": "open"}}
    assert reruns(new, waiting)


def test_a_released_mark_stays_until_it_is_pruned(make_small, folder):
    cluster = make_small()
    (kept, sibling), (alone,) = record(cluster, 100, 200), record(cluster, 100, seed=2)
    back_up(cluster, folder)
    all_objects = objects_in(folder)
    cluster.tickrec("release", kept, sibling, alone, "--yes")
    assert counts(back_up(cluster, folder)) == {"released": 3}
    assert reruns(cluster, folder / f"released/{alone}.tickrec")
    cluster.tickrec("release", "--undo", kept)
    assert counts(back_up(cluster, folder, "--prune")) == {"unchanged": 1, "pruned": 2}
    assert set(objects_in(folder)) < set(all_objects)
    assert counts(back_up(cluster, folder, "--verify")) == {"unchanged": 1}


def test_damage_is_mended_or_named_and_costs_no_other_mark(make_small, folder):
    old, new = make_small(), make_small()
    sound, = record(old, 100)
    back_up(old, folder)
    shared = set(objects_in(folder))
    hurt, = record(old, 100, seed=2)
    back_up(old, folder)

    def damage():
        own = set(objects_in(folder)) - shared
        for path in own:
            path.write_bytes(path.read_bytes()[:-1])
        return len(own)

    damaged = damage()
    file = folder / f"marks/{sound}.tickrec"
    file.write_bytes(file.read_bytes()[:-1])
    mended = back_up(old, folder, "--verify")
    assert (mended["damaged_objects"], counts(mended)) == (damaged, {"added": 1, "updated": 1})
    damage()
    recovered = recover(new, folder, code=REFUSED)
    verified = back_up(new, folder, "--verify", code=REFUSED)
    assert [[each["mark"] for each in report["problems"]] for report in (recovered, verified)] == \
        [[hurt], [hurt]]
    assert list(listed(new)) == [sound] and reruns(new, sound)


def test_a_damaged_widening_costs_a_mark_nothing_else(make_small, folder):
    old, new = make_small(), make_small()
    session = Recorded(old, steps=20010, more=["--world-mb", 1]).session
    mark = old.json("mark", session, "--step", 20000, "--before=1s")["id"]
    old.tickrec("edit", mark, "--owner=ana", "--ticket=T-1")
    back_up(old, folder)
    of_the_window = set(objects_in(folder))
    old.tickrec("mark", mark, "--before=10min")
    wait_for_copies(old, mark)
    back_up(old, folder)
    for path in set(objects_in(folder)) - of_the_window:
        path.write_bytes(b"rot")
    problem, = recover(new, folder, code=REFUSED)["problems"]
    assert listed(new)[mark]["facts"] == {"owner": "ana", "ticket": "T-1"} and reruns(new, mark)
    assert "with its edits" in problem["why"]


def test_runs_that_are_killed_carry_on_beside_a_live_room(make_small, folder):
    old, new = make_small(), make_small()
    marks = [mark for seed in range(3) for mark in record(old, 100, 200, seed=seed)]
    session_of(old.room())

    def cut_short(cluster, command, has_begun):
        wait_for_ledger(cluster)
        running = cluster.spawn("tickrec", command, folder, "--jobs=1",
                                TICKREC_CONFIG=str(cluster.config))
        wait_until(has_begun, f"{command} has begun")
        running.kill()

    cut_short(old, "backup", lambda: objects_in(folder))
    assert back_up(old, folder)["marks"] == 6
    cut_short(new, "recover", lambda: listed(new))
    recover(new, folder)
    assert all(reruns(new, mark) for mark in marks)


def test_a_filter_stops_no_mark_of_the_backup_from_being_kept_up_to_date(make_small, folder):
    old, new = make_small(), make_small()
    undone, fixed = record(old, 100, 200)
    old.tickrec("edit", undone, fixed, "--status=open", "--yes")
    back_up(old, folder, "--status=open")
    old.tickrec("edit", undone, fixed, "--status=fixed", "--yes")
    old.tickrec("release", undone)
    assert back_up(old, folder, "--status=open")["released"] == 1
    old.tickrec("release", "--undo", undone)
    back_up(old, folder, "--status=open")
    assert counts(recover(new, folder)) == {"restored": 2}
    assert [each["facts"] for each in listed(new).values()] == [{"status": "fixed"}] * 2


def test_only_the_cluster_that_released_a_mark_prunes_it(make_small, folder):
    old, new = make_small(), make_small()
    mark, = record(old, 100)
    back_up(old, folder)
    old.tickrec("release", mark)
    back_up(old, folder)
    assert back_up(new, folder, "--prune")["pruned"] == 0
    assert reruns(new, folder / f"released/{mark}.tickrec")
    old.tickrec("release", mark, "--now", "--yes")
    assert back_up(old, folder, "--prune")["pruned"] == 1 and not objects_in(folder)


def test_every_run_mends_or_names_damage_on_both_shelves(make_small, folder):
    cluster = make_small()
    mark, = record(cluster, 100)
    back_up(cluster, folder)
    largest = max(objects_in(folder), key=lambda path: path.stat().st_size)
    whole = largest.read_bytes()
    for damaged in b"", whole[:-1] + bytes([whole[-1] ^ 1]):
        largest.write_bytes(damaged)
        back_up(cluster, folder)
        assert largest.read_bytes() == whole
    cluster.tickrec("release", mark)
    back_up(cluster, folder)
    largest.write_bytes(b"")
    for flags in [], ["--verify"], ["--verify"]:
        report = back_up(cluster, folder, *flags, code=REFUSED)
        assert [each["mark"] for each in report["problems"]] == [mark]


def test_a_mark_that_is_short_of_a_copy_is_not_restored_again(make_cluster, folder):
    cluster = make_cluster(recorders=5, gateways=1)
    mark, = record(cluster, 100)
    back_up(cluster, folder)
    cluster.servers[cluster.json("show", mark)["holders"][0]["machine"]].kill()
    wait_until(lambda: not all(each["up"] for each in cluster.json("status", code=None)["recorders"]
                               ), "the gateway misses it")
    assert counts(recover(cluster, folder)) == {"present": 1}


def test_the_newer_of_two_backups_wins_and_no_persons_edit_is_undone(make_small, folder, tmp_path):
    old, new, nightly = make_small(), make_small(), tmp_path / "nightly"
    mark, = record(old, 100)
    old.tickrec("edit", mark, "--status=open", "--owner=ana", "--ticket=T-1")
    back_up(old, folder)
    old.tickrec("edit", mark, "--status=fixed", "--owner", "", "--ticket=T-2")
    back_up(old, nightly)
    recover(new, folder)
    new.tickrec("edit", mark, "--ticket=T-3")
    back_up(new, nightly)
    for each in nightly, folder:
        recover(new, each)
        assert listed(new)[mark]["facts"] == {"status": "fixed", "ticket": "T-3"}


def test_a_recovered_mark_is_no_newer_than_its_date(make_small, folder):
    old, new = make_small(), make_small()
    mark, = record(old, 100)
    made_s = listed(old)[mark]["made_unix_ms"] / 1000
    back_up(old, folder)
    wait_until(lambda: time.time() > made_s + 8, "it is older than the filter")
    recover(new, folder)
    for flags in [], ["--by-date"]:
        assert new.json("release", "--newer-than=6s", "--yes", *flags)["released"] == []


def test_a_recovered_import_is_not_new_but_one_that_is_imported_again_is(make_small, folder):
    old, new = make_small(), make_small()
    file = folder.with_name("mark.tickrec")
    mark, = record(old, 100)
    old.tickrec("export", mark, "-o", file)
    imported = old.json("import", file)["mark"]
    back_up(old, folder)
    recover(new, folder)
    file.unlink()
    new.tickrec("export", imported, "-o", file)
    again = new.json("import", file)["mark"]
    wait_for_copies(new, again)
    released = new.json("release", "--newer-than=1h", "--yes", code=None)["released"]
    assert released == [again]


def test_a_revoked_token_stays_so_and_a_worker_verifies_recovered_marks(make_small, folder):
    cluster = make_small(workers=1)
    mark, = record(cluster, 100)
    leaver = Client(cluster)

    def is_verified():
        return cluster.json("show", mark, code=None).get("proof") == "verified"
    wait_until(is_verified, "it is verified")
    file = cluster.folder / "leaver.toml"
    file.write_text(cluster.config.read_text().replace(
        re.search(r"tickrec1-\w+", cluster.config.read_text())[0], leaver.token))
    cluster.tickrec("revoke", file)
    back_up(cluster, folder)
    cluster.workers[0].signal(signal.SIGSTOP)
    destroy_disks(cluster, cluster.recorders + cluster.gateways)
    cluster.wait_for_ledger()
    recover(cluster, folder)
    assert "revoked" in cluster.tickrec("marks", "--config", file, code=COULD_NOT_RUN).stderr
    cluster.workers[0].signal(signal.SIGCONT)
    wait_until(is_verified, "it is verified again")


def test_a_recorder_that_is_down_stops_no_recovery(make_cluster, make_small, folder):
    old, new = make_small(), make_cluster(recorders=6, gateways=1)
    record(old, 100)
    back_up(old, folder)
    wait_for_ledger(new)
    new.recorders[-1].kill()
    wait_until(lambda: not all(each["up"] for each in new.json("status", code=None)["recorders"]),
               "the gateway misses it")
    assert counts(recover(new, folder)) == {"restored": 1}


def test_a_full_share_is_named(make_small, folder):
    old, new = make_small(), make_small(budget="30MB", mark_share=0.03)
    record(old, 100)
    back_up(old, folder)
    problem, = recover(new, folder, code=REFUSED)["problems"]
    assert re.search("full|share|room", problem["why"])


def test_a_wrong_or_busy_folder_is_left_alone(make_small, folder):
    cluster = make_small()
    for command in "backup", "recover":
        assert "a backup" in cluster.tickrec(command, cluster.folder, code=COULD_NOT_RUN).stderr
    assert not (cluster.folder / "marks").exists()
    back_up(cluster, folder)
    assert "0 of" in cluster.tickrec("recover", folder, "abc", code=COULD_NOT_RUN).stderr
    with open(folder / "tickrec-backup-1") as label:
        fcntl.flock(label, fcntl.LOCK_SH)
        assert "is using" in cluster.tickrec("backup", folder, code=REFUSED).stderr


def test_a_stand_ins_edits_come_home_and_stay_in_the_backup(make_small, folder):
    site, stand_in, drill = make_small(), make_small(), make_small()
    mark, = record(site, 100)
    for owner in "ana", "bo":
        site.tickrec("edit", mark, "--status=open", "--owner", owner)
    back_up(site, folder)
    site.tickrec("edit", mark, "--owner=cy")  # No backup has this.
    recover(stand_in, folder)
    stand_in.tickrec("edit", mark, "--status=fixed", "--owner=di")
    back_up(stand_in, folder)
    recover(site, folder)
    assert listed(site)[mark]["facts"] == {"status": "fixed", "owner": "cy"}
    back_up(site, folder)
    assert counts(back_up(site, folder)) == {"unchanged": 1}
    recover(drill, folder)
    assert listed(drill)[mark]["facts"] == {"status": "fixed", "owner": "di"}
    site.tickrec("edit", mark, "--status=ignored", "--owner=ed")
    back_up(site, folder)
    recover(drill, folder)
    assert listed(drill)[mark]["facts"] == {"status": "ignored", "owner": "ed"}


def test_a_released_mark_that_a_filter_chooses_is_named(make_small, folder):
    cluster = make_small()
    released, live = record(cluster, 100, 200)
    cluster.tickrec("release", released)
    report = back_up(cluster, folder, "--state=any", code=REFUSED)
    assert [each["mark"] for each in report["problems"]] == [released]
    assert (folder / f"marks/{live}.tickrec").exists()


def test_marks_are_laid_out_as_they_were_in_a_cluster_of_the_same_size(make_cluster, folder):
    def layout(cluster):
        wait_for_copies(cluster, *marks)
        return [{each["machine"] for each in cluster.json("show", mark)["holders"]}
                for mark in marks]

    old, new = (make_cluster(recorders=7, gateways=1) for _ in range(2))
    marks = [record(old, 100, seed=seed)[0] for seed in range(6)]
    before = layout(old)
    back_up(old, folder)
    back_up(new, folder)  # A nightly one may come first.
    recover(new, folder)
    # A recorder that is slow is passed over, as for any mark.
    assert sum(len(one & other) for one, other in zip(layout(new), before)) >= 15
    (folder / "layout.json").write_text("[")
    assert counts(recover(make_cluster(recorders=3, gateways=1), folder)) == {"restored": 6}


def test_a_layout_is_not_forced_on_a_cluster_of_another_shape(make_cluster, folder):
    old = make_cluster(recorders=7, gateways=1)
    marks = record(old, 100, 200)
    wait_for_copies(old, *marks)
    back_up(old, folder)
    stored = json.loads((folder / "layout.json").read_text())
    assert [each[:2] for each in stored["recorders"]] == [[0, place] for place in range(7)]
    new = make_cluster(recorders=7, gateways=1, budget="100MB")
    assert stored["recorders"][0][2] > 100e6
    # Placed afresh, a session's marks stay together. By this layout they would not.
    stored["marks"] = dict(zip(marks, ([0, 1, 2], [3, 4, 5])))
    (folder / "layout.json").write_text(json.dumps(stored))
    recover(new, folder)
    wait_for_copies(new, *marks)
    first, second = ({each["machine"] for each in new.json("show", mark)["holders"]}
                     for mark in marks)
    assert first & second


def test_another_clusters_backup_makes_no_persons_edit_one_that_was_left_behind(make_small, folder):
    site, other = make_small(), make_small()
    mark, = record(site, 100)
    site.tickrec("edit", mark, "--owner=ana")
    back_up(site, folder)
    recover(other, folder)
    for cluster, owner in (site, "bo"), (other, "cy"):
        cluster.tickrec("edit", mark, "--owner", owner, "--ticket", owner)
        back_up(cluster, folder)
    recover(site, folder)
    assert listed(site)[mark]["facts"] == {"owner": "bo", "ticket": "bo"}


def test_an_edit_of_one_field_makes_no_other_newer(make_small, tmp_path):
    first, second, third = make_small(), make_small(), make_small()
    mark, = record(first, 100)
    for name, status in ("near", "open"), ("far", "fixed"):
        first.tickrec("edit", mark, "--status", status)
        back_up(first, tmp_path / name)
    recover(second, tmp_path / "near")
    second.tickrec("edit", mark, "--owner=ana")
    back_up(second, tmp_path / "near")
    for name in "near", "far":
        recover(third, tmp_path / name)
    assert listed(third)[mark]["facts"] == {"owner": "ana", "status": "fixed"}


def test_a_duplicate_is_recovered_though_its_status_was_set_apart(make_small, tmp_path):
    old, new = make_small(), make_small()
    mark, one, other = record(old, 100, 150, 200)
    for name, original in ("first", one), ("second", other):
        old.tickrec("edit", mark, "--status=open")
        old.tickrec("edit", mark, "--duplicate-of", original)
        back_up(old, tmp_path / name)
        recover(new, tmp_path / name)
        assert listed(new)[mark]["facts"] == listed(old)[mark]["facts"]


def test_an_older_backup_revives_no_value_that_a_newer_one_has_left_behind(make_small, tmp_path):
    old, new = make_small(), make_small()
    mark, = record(old, 100)
    for name, owner, status in [("first", "", "open"), ("second", "ana", "ignored"),
                                ("last", "", "open")]:
        old.tickrec("edit", mark, "--owner", owner, "--status", status)
        back_up(old, tmp_path / name)
    for name in "first", "last", "second":
        recover(new, tmp_path / name)
    assert listed(new)[mark]["facts"] == {"status": "open"}
    assert counts(recover(new, tmp_path / "last")) == {"present": 1}


def test_the_marks_of_a_session_come_back_on_the_same_machines(make_cluster, make_small, folder):
    old, new = make_small(), make_cluster(recorders=9, gateways=1)
    record(old, *range(100, 300, 20))
    back_up(old, folder)
    recover(new, folder)
    # A recorder that stalls is replaced, so there may be a few more.
    places = [frozenset(holder["machine"] for holder in mark["holders"])
              for mark in new.json("marks")["marks"]]
    assert len(set(places)) <= 3, places


def test_a_recovered_mark_does_without_a_widening_that_is_lost(make_cluster, folder, tmp_path):
    cluster = make_cluster(recorders=7, gateways=1)
    mark, = record(cluster, 200)
    cluster.wait_for_ledger()
    back_up(cluster, folder)
    cluster.tickrec("mark", mark, "--before=5s")
    wait_for_copies(cluster, mark)
    holders = {holder["machine"] for hold in cluster.json("show", mark)["holds"]
               for holder in hold["holders"]}
    destroy_disks(cluster, [cluster.servers[name] for name in holders])
    wait_until(lambda: cluster.json("show", mark, code=None).get("holders") == [], "it is gone")
    wait_until(lambda: sum(each["up"] for each in cluster.json("status", code=None)["recorders"])
               == 7, "their machines are back")
    assert [each["mark"] for each in recover(cluster, folder)["lost_widenings"]] == [mark]
    check = tmp_path / "check.lua"
    check.write_text('function check(world, step) expect(step.number >= 0, "no") end\n')
    wait_until(lambda: cluster.tickrec("rerun", mark, "--check", check, code=None).returncode == OK,
               "it takes a check")
    back_up(cluster, folder)
    wait_until(lambda: cluster.json("show", mark)["state"] == "held", "it is whole")
    cluster.gateways[0].kill()
    wait_until(lambda: cluster.tickrec("rerun", mark, "--check", check, code=None).returncode == OK,
               "it takes a check with no gateway")


def test_a_backup_owns_up_to_a_mark_that_only_silent_recorders_know(make_cluster, folder):
    cluster = make_cluster(recorders=9, gateways=1)
    cluster.wait_for_ledger()
    cluster.gateways[0].stop()
    room = cluster.room("--steps=100", "--unpaced", "--mark=100")
    [answer] = room.wait_for("answer")
    room.wait_with_descendants()
    holders = [each for each in cluster.recorders if each.listen in answer["holders"]][:3]
    for holder in holders:
        holder.kill()
    cluster.gateways[0].start()
    cluster.wait_for_status(lambda status: sum(each["up"] for each in status["recorders"]) == 6,
                            "hears the others")
    back_up(cluster, folder, code=REFUSED)
    for holder in holders:
        holder.start()
    wait_until(lambda: cluster.tickrec("backup", folder, code=None).returncode == OK, "it is whole")
    assert (folder / f"marks/{answer['mark']}.tickrec").exists()
