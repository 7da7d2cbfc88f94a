"""A stranger's build is not run outside the sandbox unasked."""
import subprocess
import tarfile

from duel import Desk, read_output
from harness import BIN, REFUSED, SOURCE, Cluster, wait_until
from workshop import Workshop, mark_in, world


def test_an_imported_session_is_not_trusted_once_the_import_is_gone(make_cluster, tmp_path):
    cluster, room = make_cluster(recorders=3, gateways=1), Desk(tmp_path).record()
    imported = cluster.json("import", room.file)["mark"]
    wait_until(lambda: cluster.json("show", room.session, code=None).get("kept"), "it is listed")
    mark = cluster.json("mark", room.session, "--step", 150, "--before", "1s")["id"]
    cluster.tickrec("release", imported)
    cluster.gateways[0].stop()
    cluster.gateways[0].start()
    cluster.wait_ready()
    for target in ([mark], [room.session, "--step", 150]):
        assert "--trust" in cluster.tickrec("rerun", *target, "--serve", "--", "true", code=REFUSED,
                                            stdin=subprocess.DEVNULL).stderr


def serve(cluster, mark, **options):
    return cluster.tickrec("rerun", mark, "--serve", "--", "true", stdin=subprocess.DEVNULL,
                           **options)


def test_a_session_that_took_an_import_over_is_not_trusted_either(make_cluster, tmp_path):
    cluster, room = make_cluster(recorders=3, gateways=1), Desk(tmp_path).record()
    imported = cluster.json("import", room.file)["mark"]
    done = cluster.tickrec("rerun", imported, "--take-over", "--trust", "--step", 100, "--",
                           BIN / "duel-server", "", "", "")
    assert "--trust" in serve(cluster, read_output(done.stdout).mark, code=REFUSED).stderr


def test_a_session_that_e554561_imported_is_not_trusted_once_the_import_is_gone(tmp_path, request):
    cluster = Cluster(tmp_path / "cluster", recorders=1, gateways=1, copies=1)
    request.addfinalizer(cluster.close)
    with tarfile.open(SOURCE / "tests/fixtures/imported-e554561/data-folder.tar.xz") as folder:
        folder.extractall(cluster.recorders[0].data)
    cluster.start().env["TICKREC_COPIES"] = "1"
    [mark] = wait_until(lambda: cluster.json("marks")["marks"], "it is listed")
    assert "--trust" in serve(cluster, mark["id"], code=REFUSED).stderr


def test_a_session_of_the_clusters_own_needs_no_press_to_be_trusted(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    pressed = mark_in(cluster, Workshop(tmp_path).build(world("int sum = 0;", "sum += n;")), 100)
    session = cluster.json("rerun", pressed)["session"]
    mark = cluster.json("mark", session, "--step", 50, "--before", "1s")["id"]
    cluster.gateways[0].stop()
    serve(cluster, mark)
