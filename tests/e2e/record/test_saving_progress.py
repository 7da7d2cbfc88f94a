"""What a tester sees while a press waits for a whole world. marker_test.cpp has each stage."""
from harness import run, wait_until
from processes import kill_each
from recordings import wait_for_step

# The thread that packs bases never gets to work in the first process that starts one.
STALL = """
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int pthread_setname_np(unsigned long thread, const char* name) {
  if (strcmp(name, "tickrec-mirror") == 0 && mkdir(STALLED, 0700) == 0)
    for (;;) pause();
  return 0;
}
"""


def test_a_young_large_rooms_press_shows_its_progress(cluster, tmp_path):
    stall, stalled = tmp_path / "stall.so", tmp_path / "stalled"
    run("gcc", "-shared", "-fPIC", f'-DSTALLED="{stalled}"', "-o", stall, "-xc", "-",
        input=STALL, env=None)
    for recorder in cluster.recorders[2:]:
        recorder.stop()
    room = cluster.room("--world-mb=64", "--mark=1", LD_PRELOAD=str(stall))
    wait_until(stalled.exists, "the first uplink cannot pack")
    wait_for_step(room, 2)
    assert room.events("press") and not room.events("saving")

    kill_each(room.children())  # So the next one finds the press waiting, and no base.
    wait_until(lambda: any(shown["percent"] >= 49 for shown in room.events("saving")),
               "the base is packed, which is half of the work")
    wait_until(lambda: "a waiting mark was copied" in room.log.read_text(), "its copies are tried")
    assert all(0 < shown["percent"] < 90 for shown in room.events("saving"))
    assert not room.events("answer")

    for recorder in cluster.recorders[2:]:
        recorder.start()
    assert "mark" in room.wait_for("answer")[0]
