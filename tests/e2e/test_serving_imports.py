"""A stranger's build is not run outside the sandbox unasked."""
import subprocess

from duel import Desk
from harness import REFUSED, wait_until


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
