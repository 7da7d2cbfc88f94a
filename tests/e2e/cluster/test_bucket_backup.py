"""`backup` and `recover` with a real S3 server."""
import fcntl
import os
import shutil
import signal

import pytest

from harness import COULD_NOT_RUN, REFUSED, wait_until
from recordings import Recorded

SECRET = "correct horse battery staple"
NOTE = "the-boss-hides-behind-the-waterfall"


@pytest.fixture
def make_small(make_cluster, s3, tmp_path):
    def make():
        cluster = make_cluster(recorders=3, gateways=1)
        (tmp_path / "temporary").mkdir(exist_ok=True)
        cluster.env.update(TICKREC_BACKUP_SECRET=SECRET, TICKREC_BACKUP_STORE_KEY=s3.key,
                           TMPDIR=str(tmp_path / "temporary"))
        return cluster
    return make


def record(cluster, *steps):
    """Marks made by command, which gain no hold later."""
    session = Recorded(cluster, steps=300, more=["--world-mb=8", "--unique-percent=100"]).session
    return [cluster.json("mark", session, "--step", step, "--before=1s", "--note", NOTE)["id"]
            for step in steps]


def counts(report):
    return {key: count for key in ["added", "updated", "unchanged", "released", "pruned",
                                   "restored", "copied"] if (count := report.get(key))}


def stored(s3):
    return b"".join(file.read_bytes() for file in s3.data.glob("marks/**/*") if file.is_file())


def test_marks_and_edits_outlive_the_cluster_and_nothing_is_stored_in_clear(make_small, s3,
                                                                            tmp_path):
    old = make_small()
    marks = record(old, 100, 110, 120)
    assert counts(old.json("backup", s3.url())) == {"added": 3}
    assert 3_000_000 < len(stored(s3)) < 8_000_000  # They share their world.
    assert NOTE.encode() not in stored(s3)
    old.tickrec("edit", marks[0], "--ticket=ASH-1")
    report = old.json("backup", s3.url())
    assert (counts(report), report["copied_bytes"]) == ({"updated": 1, "unchanged": 2}, 0)
    old.close()

    new = make_small()
    assert counts(new.json("recover", s3.url())) == {"restored": 3}
    assert new.json("show", marks[0])["facts"]["ticket"] == "ASH-1"
    assert [new.json("rerun", mark)["verdict"] for mark in marks] == ["identical"] * 3
    assert not list((tmp_path / "temporary").glob("tickrec-backup-*"))


def test_only_abandoned_temporary_folders_are_removed(make_small, s3, tmp_path):
    cluster = make_small()
    folders = [tmp_path / f"temporary/tickrec-backup-{name}"
               for name in ("killed", "in_use", "monday")]
    for folder in folders:
        (folder / "marks").mkdir(parents=True)
    for folder in folders[:2]:
        (folder / ".temporary").touch()
    in_use = os.open(folders[1], os.O_RDONLY)
    fcntl.flock(in_use, fcntl.LOCK_EX)
    cluster.json("backup", s3.url())
    os.close(in_use)
    assert [folder.exists() for folder in folders] == [False, True, True]


def test_a_released_mark_stays_until_it_is_pruned(make_small, s3, tmp_path):
    cluster = make_small()
    kept, gone = record(cluster, 100, 200)
    cluster.json("backup", s3.url())
    cluster.tickrec("release", "--now", gone)
    assert counts(cluster.json("backup", s3.url())) == {"unchanged": 1, "released": 1}
    assert counts(cluster.json("recover", s3.url(), gone[:8], "--to", tmp_path / "out")) == {
        "copied": 1}
    file = tmp_path / "out/released" / f"{gone}.tickrec"
    assert cluster.json("rerun", file)["verdict"] == "identical"

    assert counts(cluster.json("backup", s3.url(), "--prune")) == {"unchanged": 1, "pruned": 1}
    assert not [name for name in s3.files() if gone in str(name)]
    assert cluster.json("backup", s3.url(), "--verify")["damaged_objects"] == 0
    cluster.tickrec("release", kept)
    cluster.json("backup", s3.url(), "--prune")
    assert {name.name for name in s3.files()} <= {"tickrec-backup-2", "layout.json"}


def test_lost_and_damaged_files_are_copied_again_and_never_recovered_in_silence(make_small, s3):
    old = make_small()
    [mark] = record(old, 100)
    old.json("backup", s3.url())
    packs = s3.files("old/backup/packs/**")
    shutil.rmtree(packs[0])
    new = make_small()
    assert "lost part" in new.json("recover", s3.url(), code=REFUSED)["problems"][0]["why"]
    report = old.json("backup", s3.url())
    assert (counts(report), report["damaged_objects"]) == ({"updated": 1}, 1)

    # The store serves another file's sound bytes under each of these names.
    first, second = s3.files("old/backup/packs/**")[:2]
    for target in second, *s3.files(f"old/files/{mark}"):
        shutil.rmtree(target)
        shutil.copytree(first, target)
    assert counts(old.json("backup", s3.url(), "--verify")) == {"added": 1}
    assert old.json("backup", s3.url(), "--verify")["damaged_objects"] == 0
    assert counts(new.json("recover", s3.url())) == {"restored": 1}
    assert new.json("rerun", mark)["verdict"] == "identical"


def test_a_run_that_is_killed_is_finished_by_the_next(make_small, s3):
    cluster = make_small()
    marks = record(cluster, 100, 200, 290)
    s3.delay_s = 0.2
    cut_short = cluster.spawn("tickrec", "backup", s3.url(), TICKREC_CONFIG=str(cluster.config))
    wait_until(lambda: s3.files("old/backup/packs/**"), "it has written a pack")
    cut_short.signal(signal.SIGKILL)
    s3.delay_s = 0
    assert cluster.json("backup", s3.url(), "--verify")["marks"] == len(marks)
    assert counts(make_small().json("recover", s3.url())) == {"restored": 3}


def test_a_wrong_secret_or_place_is_refused_and_changes_nothing(make_small, s3):
    cluster = make_small()
    record(cluster, 100)
    cluster.json("backup", s3.url())
    before = s3.files()
    for words, said in [
            (["backup", s3.url(), "--backup-secret=short"], "20 characters"),
            (["backup", s3.url(), f"--backup-secret={SECRET}!"], "another secret"),
            (["backup", s3.url(bucket="typo")], "NoSuchBucket"),
            (["recover", s3.url("typo")], "no backup")]:
        assert said in cluster.tickrec(*words, code=COULD_NOT_RUN).stderr
    assert s3.files() == before
