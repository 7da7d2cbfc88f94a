"""Old marks move to a real S3 server or a folder, and the same commands go on working."""
import contextlib
import os
import shutil
import signal

import pytest

from harness import COULD_NOT_RUN, Cluster, run, wait_until
from recordings import expect_exact, session_of

SECRET_NOTE = "the-boss-hides-behind-the-waterfall"


@pytest.fixture
def share(tmp_path):
    (tmp_path / "share").mkdir()
    return tmp_path / "share"


def in_bucket(s3, **more):
    return {"cold_store": s3.url(), "cold_store_key": s3.key, "cold_store_copies": 2,
            "cold_after": "1s", "gateways": 1, **more}


def record(cluster, *steps):
    room = cluster.room("--steps=300", "--unpaced", "--players=2", "--world-mb=8",
                        "--lead-steps=90", f"--note={SECRET_NOTE}",
                        *[f"--mark={s}" for s in steps])
    assert room.wait_with_descendants() == 0
    answers = sorted(room.events("answer"), key=lambda answer: answer["step"])
    return room, [answer["mark"] for answer in answers]


def holds_of(cluster, mark):
    return cluster.json("show", mark, code=None).get("holds", [])


def held_bytes(cluster):
    return sorted(each["held_bytes"] for each in cluster.json("status", code=None)["recorders"])


def wait_until_cold(cluster, marks, hot_copies):
    """With no hot copy, the holders are those that serve it from the stores."""
    def is_cold(mark):
        holds = holds_of(cluster, mark)
        return holds and all(hold["cold_stores"] and len(hold["holders"]) == (hot_copies or 3)
                             for hold in holds)
    wait_until(lambda: all(map(is_cold, marks))
               and sum(held > 500_000 for held in held_bytes(cluster)) == hot_copies,
               "the marks have moved")


def destroy(cluster, machines):
    for name in machines:
        cluster.servers[name].kill()
        shutil.rmtree(cluster.servers[name].data)


def count_in(folder):
    """Unlike rglob, it passes over a folder that is deleted meanwhile."""
    return sum(len(folders + files) for _, folders, files in os.walk(folder))


def warnings(cluster):
    return " ".join(cluster.json("status", code=None).get("warnings", []))


def test_a_mark_in_a_bucket_reruns_exactly_after_two_holders_are_destroyed(make_cluster, s3):
    cluster = make_cluster(**in_bucket(s3, recorders=7))
    room, [mark] = record(cluster, 200)
    wait_until_cold(cluster, [mark], hot_copies=1)
    [listed] = cluster.json("marks")["marks"]
    assert (listed["state"], listed["cold_stores"]) == ("held", [s3.url()])
    assert s3.url() in cluster.tickrec("show", mark).stdout
    assert warnings(cluster) == ""
    assert "counts as 2; for marks older than 1" in cluster.tickrec("status").stdout
    stored = b"".join(file.read_bytes() for file in s3.data.glob("marks/**/*") if file.is_file())
    assert len(stored) > 1_000_000 and SECRET_NOTE.encode() not in stored

    hot = listed["holders"][0]["machine"]
    other = next(each.name for each in cluster.recorders
                 if each.name != hot and cluster.json("marks", "--holder", each.name)["marks"])
    destroy(cluster, [hot, other])
    expect_exact(cluster, room, mark)
    wait_until(lambda: all(len(hold["holders"]) == 1 and hold["holders"][0]["machine"] != hot
                           for hold in holds_of(cluster, mark)), "it has a hot copy again")


def test_marks_that_only_two_stores_have_work_with_every_command(make_cluster, s3, share, tmp_path):
    cluster = make_cluster(**in_bucket(s3, recorders=3, workers=1, second_cold_store=share))
    room, marks = record(cluster, 150, 250)
    wait_until_cold(cluster, marks, hot_copies=0)
    # With no history left either, each byte must come from a store.
    for recorder in cluster.recorders:
        recorder.stop()
    for recorder in cluster.recorders:
        for lane in "log", "checkpoints", "extras":
            for segment in recorder.data.glob(f"*.{lane}"):
                segment.unlink()
        recorder.start()
    cluster.gateways[0].stop()
    cluster.gateways[0].start()
    cluster.wait_for_ledger()
    wait_until_cold(cluster, marks, hot_copies=0)

    expect_exact(cluster, room, marks[0], "--cache", tmp_path / "empty")
    assert sum(file.stat().st_size for file in tmp_path.glob("empty/fetched/*")) > 1_000_000
    assert cluster.json("rerun", marks[1], "--workers")["verdict"] == "identical"
    cluster.tickrec("export", marks[0], "-o", tmp_path / "mark.tickrec")
    expect_exact(cluster, room, tmp_path / "mark.tickrec")
    again = cluster.json("mark", session_of(room), "--step=140", "--before=1s")["id"]
    expect_exact(cluster, room, again)

    assert cluster.json("backup", tmp_path / "backup")["added"] == 3
    fresh = make_cluster(recorders=3, gateways=1)
    assert fresh.json("recover", tmp_path / "backup")["restored"] == 3
    expect_exact(fresh, room, marks[1])

    cluster.tickrec("release", marks[0])
    cluster.tickrec("release", "--undo", marks[0])
    expect_exact(cluster, room, marks[0])
    cluster.tickrec("release", "--now", marks[0], again)
    wait_until(lambda: not s3.files(f"old/*/marks/*/{marks[0]}/*"), "the first mark's packs go")
    expect_exact(cluster, room, marks[1])
    cluster.tickrec("release", "--now", marks[1])
    wait_until(lambda: len(s3.files()) == count_in(share) == 1, "only ids are left")


def test_a_bucket_that_loses_packs_or_freezes_loses_no_mark(make_cluster, s3, share):
    cluster = make_cluster(**in_bucket(s3, recorders=3, second_cold_store=share))
    room, [mark] = record(cluster, 200)
    wait_until_cold(cluster, [mark], hot_copies=0)
    packs = s3.files("old/*/packs/**")
    for pack in packs:
        shutil.rmtree(pack)
    for recorder in cluster.recorders:  # It scrubs within a minute of its start.
        recorder.stop()
        recorder.start()
    wait_until(lambda: s3.files("old/*/packs/**") == packs, "the packs are written again")

    s3.server.signal(signal.SIGSTOP)
    expect_exact(cluster, room, mark)
    wait_until(lambda: "counts as no copy" in warnings(cluster), "status tells of the bucket")
    wait_until(lambda: all(len(hold["holders"]) == 2 for hold in holds_of(cluster, mark)),
               "two recorders make up for it")


@pytest.mark.parametrize("mistake, said", [
    ("key", "SignatureDoesNotMatch"), ("bucket", "NoSuchBucket"), ("folder", "no such folder")])
def test_status_says_why_a_store_is_not_used(make_cluster, s3, tmp_path, mistake, said):
    wrong = {"key": {"cold_store_key": s3.key + "x"},
             "bucket": {"cold_store": s3.url(bucket="typo")},
             "folder": {"cold_store": tmp_path / "unmounted"}}[mistake]
    cluster = make_cluster(**in_bucket(s3, recorders=3, **wrong))
    _, [mark] = record(cluster, 200)
    wait_until(lambda: said in warnings(cluster), "status gives the reason")
    wait_until(lambda: len(cluster.json("show", mark)["holds"][0]["holders"]) == 3, "it is hot")
    assert s3.key.split(":")[1] not in warnings(cluster) + cluster.recorders[0].log.read_text()


@pytest.mark.parametrize("flags, said", [
    (["--cold-store=s3://marks?endpoint=http://127.0.0.1:1"], "it needs a key"),
    (["--cold-store=old/marks"], "absolute path"),
    (["--cold-store={data}/old"], "recorder's own folder"),
    (["--cold-after=30d"], "needs a 'cold_store'"),
    (["--cold-store=/old", "--cold-store-copies=3"], "from 0 to 2")])
def test_a_wrong_setting_is_refused_at_the_start(tmp_path, flags, said):
    with contextlib.closing(Cluster(tmp_path, recorders=1, gateways=1).init()) as cluster:
        env = {name: value for name, value in cluster.env.items() if not name.startswith("AWS_")}
        [recorder] = cluster.recorders
        done = run(*recorder.arguments, *[flag.format(data=recorder.data) for flag in flags],
                   env=env, code=COULD_NOT_RUN)
    assert said in done.stderr
