"""What a tester sees while a press waits for a whole world."""
import re

from harness import wait_until
from recordings import newest_step, wait_for_step


def test_a_young_large_rooms_press_shows_its_progress(cluster):
    def press_during_first_base():
        """None if the room was so slow to start that its press had no world to wait for."""
        for recorder in cluster.recorders[2:]:
            recorder.stop()
        room = cluster.room("--world-mb=64", "--mark=1")
        wait_until(lambda: "a waiting mark was copied" in room.log.read_text(), "it has a base")
        wait_for_step(room, newest_step(room) + 30)
        shown = room.events("saving")
        assert not room.events("answer")

        for recorder in cluster.recorders[2:]:
            recorder.start()
        assert "mark" in room.wait_for("answer")[0]
        room.stop()
        packing_ms = int(re.search(r"packing_ms=(\d+)", room.log.read_text())[1])
        return [shown] if packing_ms > 20 else None

    [shown] = wait_until(press_during_first_base, "a press comes while the first base is packed")
    assert shown and 0 < shown[0]["percent"] < 90
