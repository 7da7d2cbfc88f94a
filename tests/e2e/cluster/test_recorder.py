"""Real recorders on real disks that fill up, rot and go back in time."""
import random
import shutil
import threading
import urllib.request

from harness import COULD_NOT_RUN, PATIENCE_S, REFUSED, wait_until
from recordings import Recorded

MB = 10**6


def disk_bytes(folder):
    """By the larger of each file's length and its blocks."""
    total = folder.stat().st_size
    for path in folder.iterdir():
        try:
            status = path.stat()
        except FileNotFoundError:
            continue
        total += max(status.st_size, status.st_blocks * 512)
    return total


def recorders(cluster):
    return {recorder["machine"]: recorder for recorder in cluster.json("status")["recorders"]}


def counter(cluster, server, name):
    return recorders(cluster)[server.name]["counters"].get(name, 0)


def rerun_from(cluster, server, mark):
    """Re-runs a mark with every other recorder gone."""
    for other in cluster.recorders:
        if other is not server:
            other.kill()
    wait_until(lambda: cluster.tickrec("rerun", mark, code=None).returncode == 0, "it re-runs")


def press(cluster, *more):
    """The answer to an F8 in a new room whose world shares nothing with any other."""
    room = cluster.room("--steps", 100, "--unpaced", "--mark", 90, "--world-mb", 4,
                        "--seed", random.randrange(2**31), "--unique-percent", 100,
                        "--patience-s", PATIENCE_S // 2, *more)
    answer = room.wait_for("answer")[0]
    room.wait()
    return answer


def test_a_mark_outlives_many_budgets_of_history(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, budget="30MB")
    first = press(cluster)
    server, peak, done = cluster.recorders[0], [0], threading.Event()

    def watch():
        while not done.wait(0.002):
            peak[0] = max(peak[0], disk_bytes(server.data))
    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        settings = {"TICKREC_CONFIG": str(cluster.config), "TICKREC_RECORDERS": server.listen}
        assert cluster.spawn("recorder-load", "fill", 300 * MB, **settings).wait() == 0
        last = press(cluster)
    finally:
        done.set()
        watcher.join()
    assert 20 * MB < peak[0] <= 30 * MB
    wait_until(lambda: counter(cluster, server, "evicted_bytes") > 250 * MB, "eviction is counted")
    for answer in (first, last):
        rerun_from(cluster, server, answer["mark"])


def test_disks_that_are_too_small_for_the_rooms_save_presses_and_status_says_so(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, budget="15MB")
    cluster.room("--world-mb", 40)
    wait_until(lambda: "too small for their rooms" in str(cluster.json("status", code=None)),
               "status warns")
    assert "takes no new data" not in str(cluster.json("status", code=None))
    assert cluster.json("rerun", Recorded(cluster, 50, steps=60).marks[0])["verdict"] == "identical"


def test_a_late_mark_and_its_export_keep_the_log_from_step_0(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1, budget="30MB")
    room = Recorded(cluster, 39_000, steps=39_000)
    settings = {"TICKREC_CONFIG": str(cluster.config),
                "TICKREC_RECORDERS": ",".join(server.listen for server in cluster.recorders)}
    assert cluster.spawn("recorder-load", "fill", 60 * MB, **settings).wait() == 0
    file = tmp_path / "late.tickrec"
    assert cluster.json("export", room.marks[0], "-o", file)["has_start"]
    for target in (room.marks[0], file):
        assert cluster.json("rerun", target, "--from", 0)["verdict"] == "identical"


def test_an_import_keeps_the_log_from_step_0(make_cluster, tmp_path):
    first, second = (make_cluster(recorders=3, gateways=1) for _ in range(2))
    file = tmp_path / "late.tickrec"
    first.tickrec("export", Recorded(first, 39_000, steps=39_000).marks[0], "-o", file)
    imported = second.json("import", file)["mark"]
    assert second.json("export", imported, "-o", tmp_path / "again.tickrec")["has_start"]
    assert second.json("rerun", imported, "--from", 0)["verdict"] == "identical"


def test_evicted_steps_are_not_called_a_gap(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, budget="30MB", start_share=0)
    room = Recorded(cluster, 100, 39_000, steps=39_000)
    cluster.tickrec("rerun", room.session, "--from", 20_000, "--to", 20_010)
    settings = {"TICKREC_CONFIG": str(cluster.config),
                "TICKREC_RECORDERS": ",".join(server.listen for server in cluster.recorders)}
    assert cluster.spawn("recorder-load", "fill", 60 * MB, **settings).wait() == 0
    for command in (["rerun", room.session, "--from", 10_000, "--to", 10_010],
                    ["rerun", room.marks[0], "--to", 10_010],
                    ["rerun", room.marks[1], "--from", 10_000],
                    ["mark", room.session, "--step", 10_000]):
        refusal = cluster.tickrec(*command, code=REFUSED).stderr
        assert "has been evicted" in refusal and "gap" not in refusal


def test_a_full_share_refuses_f8_until_a_mark_is_released(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, budget="100MB", mark_share=0.1)
    answers = [press(cluster)]
    while "mark" in answers[-1]:
        assert len(answers) < 10
        answers.append(press(cluster))
    assert answers[-1]["refused"] == "share_full"
    assert "release" in answers[-1]["text"]
    for answer in answers[:-1]:
        cluster.tickrec("release", answer["mark"])
    wait_until(lambda: not any(r["held_bytes"] for r in recorders(cluster).values()), "it is free")
    assert "mark" in press(cluster)


def test_two_empty_recorders_make_room_in_a_full_cluster(make_cluster):
    cluster = make_cluster(recorders=4, gateways=2, budget="40MB")
    marks = []
    while "mark" in (answer := press(cluster)):
        marks.append(answer["mark"])
    cluster.recorders += [cluster.add("recorder").start() for _ in range(2)]
    cluster.wait_ready()
    wait_until(lambda: all(r["held_bytes"] <= 0.9 * r["share_bytes"]
                           for r in recorders(cluster).values()), "marks have moved")
    assert "mark" in press(cluster)
    for mark in marks:
        cluster.tickrec("rerun", mark)


def test_rot_in_every_file_of_a_recorder_is_mended(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    mark, server = press(cluster)["mark"], cluster.recorders[0]
    chance = random.Random(1)
    for path in sorted(server.data.iterdir()):
        with open(path, "r+b") as file:
            size = path.stat().st_size
            for start in range(0, size, MB):
                offset = chance.randrange(start, min(size, start + MB))
                file.seek(offset)
                inverted = bytes([file.read(1)[0] ^ 0xFF])
                file.seek(offset)
                file.write(inverted)
    wait_until(lambda: counter(cluster, server, "lost_objects") > 0, "the scrub finds it")
    wait_until(lambda: counter(cluster, server, "mended_holds") > 0, "a copy is mended")
    for other in cluster.recorders[1:]:
        assert counter(cluster, other, "lost_objects") == 0
    wait_until(lambda: len(cluster.json("show", mark)["holders"]) == 3, "it is whole again")
    rerun_from(cluster, server, mark)


def test_an_old_disk_neither_revives_a_release_nor_misses_a_mark(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    released, server = Recorded(cluster, 100, steps=200).marks[0], cluster.recorders[0]
    assert server.stop() == 0
    shutil.copytree(server.data, tmp_path / "old")
    server.start()
    cluster.wait_for_ledger()
    cluster.tickrec("release", released)
    newer = Recorded(cluster, 100, steps=200).marks[0]

    server.kill()
    shutil.rmtree(server.data)
    shutil.copytree(tmp_path / "old", server.data)
    server.start()
    wait_until(lambda: any(counter(cluster, other, "copied_holds") for other in cluster.recorders)
               and len(cluster.json("show", newer)["holders"]) == 3, "the newer mark is repaired")
    assert [mark["id"] for mark in cluster.json("marks")["marks"]] == [newer]
    rerun_from(cluster, server, newer)


def test_a_recorder_is_healthy_and_keeps_a_second_out_of_its_folder(make_cluster):
    cluster = make_cluster(recorders=1, gateways=1)
    server = cluster.recorders[0]
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{server.http}/health") as reply:
        assert reply.status == 200
    second = cluster.add("recorder", data=server.data).start()
    assert second.wait() != 0
    assert "another recorder is using" in second.log.read_text()
    tiny = cluster.add("recorder", budget="10kB").start()
    assert tiny.wait() == COULD_NOT_RUN
    assert "too small" in tiny.log.read_text()
