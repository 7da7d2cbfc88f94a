"""Recorders come back in the middle of a backup."""
import fcntl
import os
import subprocess
import time

from harness import BIN, OK, PATIENCE_S, REFUSED


def test_a_backup_owns_up_to_a_mark_whose_holders_return_just_after_its_list(make_cluster,
                                                                             tmp_path):
    cluster = make_cluster(recorders=9, gateways=1)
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
    cluster.tickrec("marks", code=None)  # The gateway has then caught up.

    # A full pipe holds it at the warning that follows its list.
    reading, writing = os.pipe()
    os.write(writing, b" " * fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ))
    folder = tmp_path / "backup"
    with subprocess.Popen([BIN / "tickrec", "backup", folder], env=cluster.env,
                          stderr=writing) as backup, open(reading, "rb") as said:
        os.close(writing)
        time.sleep(3)  # If it is slower, it only has less to get wrong.
        for holder in holders:
            holder.start()
        cluster.wait_ready()
        said.read()
        code = backup.wait(PATIENCE_S)
    has_mark = (folder / f"marks/{answer['mark']}.tickrec").exists()
    assert code == REFUSED or (code == OK and has_mark)
