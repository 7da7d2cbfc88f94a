"""Moving marks between clusters and files, and re-runs that need a cluster."""
import contextlib
import random
import signal
import socket
import subprocess
import time

import pytest

from duel import Desk, build, read_output, record_in
from forwarding import Forwarder
from harness import BIN, COULD_NOT_RUN, DIFFERS, REFUSED, SOURCE, Cluster, run, wait_until
from recordings import Recorded, session_of, wait_until_kept
from wire import endpoint


@pytest.fixture(scope="module")
def room(shared_cluster):
    return record_in(shared_cluster)


def live_hashes(room):
    return [room.hashes[step] for step in range(100, 201)]


def test_an_export_reruns_with_no_cluster_and_imports_under_a_new_id(shared_cluster, tmp_path):
    room, file = record_in(shared_cluster), tmp_path / "bug.tickrec"
    shared_cluster.tickrec("edit", room.mark, "--owner", "ana")
    shared_cluster.tickrec("export", room.mark, "-o", file, umask=0)
    assert file.stat().st_mode & 0o777 == 0o600
    shared_cluster.tickrec("release", room.mark, "--yes")
    assert Desk(tmp_path).json("rerun", file, "--hashes")["hashes"] == live_hashes(room)

    mark = shared_cluster.json("import", file)["mark"]
    assert mark != room.mark
    assert shared_cluster.json("rerun", mark, "--hashes")["hashes"] == live_hashes(room)
    assert "ana" in shared_cluster.tickrec("show", mark).stdout


def test_an_imports_build_is_served_only_if_it_is_trusted(shared_cluster, tmp_path):
    mark = shared_cluster.json("import", Desk(tmp_path).record().file)["mark"]
    assert "--trust" in run(BIN / "tickrec", "rerun", mark, "--serve", "--", "true", code=REFUSED,
                            env=shared_cluster.env, stdin=subprocess.DEVNULL).stderr
    shared_cluster.tickrec("rerun", mark, "--serve", "--trust", "--", "true")


def test_an_imported_hang_is_inspected_at_the_last_step_that_finished(shared_cluster, tmp_path):
    room = shared_cluster.room("--room", "stuck", "--unpaced", "--players", 2, "--hang-at", 100)
    hang, = wait_until(lambda: shared_cluster.json("marks", "--room", "stuck")["marks"], "it hangs")
    room.kill()
    shared_cluster.tickrec("export", hang["id"], "-o", tmp_path / "hang.tickrec")
    mark = shared_cluster.json("import", tmp_path / "hang.tickrec")["mark"]
    assert shared_cluster.json("inspect", mark, "steps")["value"] == 99
    assert shared_cluster.json("history", mark, "steps")["last_step"] == 99


def test_an_import_names_only_the_window_that_had_room(shared_cluster, make_cluster, tmp_path):
    room, file = shared_cluster.room("--steps", 9000, "--unpaced", "--players", 64), tmp_path / "w"
    assert room.wait() == 0
    wait_until_kept(shared_cluster, session_of(room), 9000)
    mark = shared_cluster.json("mark", session_of(room), "--step", 30)["id"]
    shared_cluster.tickrec("mark", mark, "--after", "10min")

    def exported_wider():
        shared_cluster.tickrec("export", mark, "-o", file)
        return shared_cluster.json("rerun", file)["last_step"] == 9000
    wait_until(exported_wider, "the export is wider")
    imported = make_cluster(budget="20MB", mark_share=0.1).json("import", file, code=REFUSED)
    assert (imported["first_step"], imported["last_step"]) == (0, 30)
    assert "steps 0 to 9000 is not held" in imported["problems"][0]


def test_a_cut_or_damaged_export_is_a_clear_error(shared_cluster, room, tmp_path):
    desk, file, draws = Desk(tmp_path), tmp_path / "bug.tickrec", random.Random(1)
    shared_cluster.tickrec("export", room.mark, "-o", file)
    whole = file.read_bytes()
    for at in [0, 1, 20, 40, len(whole) - 1, *draws.sample(range(len(whole)), 15)]:
        for broken in (whole[:at], whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1:]):
            file.write_bytes(broken)
            assert "archive" in desk.tickrec("rerun", file, code=COULD_NOT_RUN).stderr


def test_an_export_of_the_first_version_still_opens(tmp_path):
    file = SOURCE / "tests" / "fixtures" / "export-1.tickrec"
    assert Desk(tmp_path).json("inspect", file, "fighters[2].shield_steps")["value"] == -1


def test_a_session_is_named_by_a_prefix_and_a_step(shared_cluster, room):
    report = shared_cluster.json("rerun", room.session[:8], "--step", 33, "--hashes")
    assert report["hashes"] == [room.hashes[33]]
    assert "--step" in shared_cluster.tickrec("rerun", room.session, code=COULD_NOT_RUN).stderr


def test_a_spoilt_cache_is_not_trusted(shared_cluster, room, tmp_path):
    flags = ["--cache", tmp_path, "--build", build("fixed")]
    shared_cluster.tickrec("rerun", room.mark, *flags, code=DIFFERS)
    cached = [path for path in tmp_path.rglob("*") if path.is_file()]
    assert cached
    for path in cached:
        path.write_bytes(path.read_bytes()[:-1])
    report = shared_cluster.json("rerun", room.mark, *flags, code=DIFFERS)
    assert report["first_difference"]["step"] == 112


def test_a_take_over_is_a_new_session_that_names_its_parent(shared_cluster, room):
    done = shared_cluster.tickrec("rerun", room.mark, "--serve", "--take-over", "--",
                                  BIN / "duel-server", "", "", "")
    child = read_output(done.stdout)
    assert child.hashes[200] == room.hashes[200]
    report = shared_cluster.json("rerun", child.mark, "--from", 200, "--hashes")
    assert report["hashes"] == [child.hashes[step] for step in range(200, 401)]
    assert room.session in shared_cluster.tickrec("show", child.session, "--json").stdout


def test_a_mark_reruns_while_all_but_one_of_its_holders_hang(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    room = record_in(cluster)
    for recorder in cluster.recorders[1:]:
        recorder.signal(signal.SIGSTOP)
    assert cluster.json("rerun", room.mark, "--hashes")["hashes"] == live_hashes(room)


def test_an_export_waits_for_a_slow_recorder(tmp_path):
    def hold_up(data):
        if is_slow and b"ListPieces" in data:
            time.sleep(5)

    cluster, is_slow = Cluster(tmp_path / "cluster", recorders=2, gateways=1), False
    listener = socket.create_server((cluster.ip, 0))
    forwarded = "{}:{}".format(*listener.getsockname())
    slow = cluster.add("recorder", advertise=forwarded)
    direct, slow.listen = endpoint(slow.listen), forwarded
    cluster.recorders.append(slow)
    port = Forwarder(listener, lambda: socket.create_connection(direct), hold_up)
    with contextlib.closing(port), contextlib.closing(cluster):
        [mark] = Recorded(cluster.start(), 100, steps=200).marks
        is_slow = True
        assert cluster.json("export", mark, "-o", tmp_path / "m.tickrec", code=None)["gaps"] == []
