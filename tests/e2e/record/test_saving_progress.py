"""What a tester sees while a press waits for a whole world."""


def test_a_young_large_rooms_press_shows_its_progress(cluster):
    for recorder in cluster.recorders[2:]:
        recorder.stop()
    room = cluster.room("--world-mb=64", "--mark=1")
    percent = room.wait_for("saving")[0]["percent"]
    assert 0 < percent < 90 and not room.events("answer")

    for recorder in cluster.recorders[2:]:
        recorder.start()
    assert "mark" in room.wait_for("answer")[0]
