"""A room's log comes faster than its uplink stores it. Nothing is lost, or only what must be."""
import os
import signal
import time

from obedient import room_environment

MIB = 1 << 20


def level(folder, mib):
    path = folder / f"level{mib}"
    path.write_bytes(os.urandom(4096) * (256 * mib))
    return path


def too_large_level(folder):
    path = level(folder, 1)
    os.truncate(path, 513 * MIB)
    return path


def test_a_level_that_is_read_faster_than_it_is_stored_makes_no_gap(serve, tmp_path):
    server = serve()
    server.do("play", 10)
    server.signal_uplink(signal.SIGSTOP)
    for _ in range(5):
        server.step(f"read {level(tmp_path, 40)}")
    server.do("play", 10)
    assert server.describe()["unlogged"] == 0
    server.signal_uplink(signal.SIGCONT)
    server.save()
    server.finish()
    server.expect_identical("--from", 0)


def test_nor_does_one_that_is_larger_than_the_uplinks_buffer(serve, tmp_path, make_cluster):
    cluster = make_cluster(recorders=3, budget="2GB")
    with open(tmp_path / "level", "wb") as file:
        for _ in range(270):
            file.write(os.urandom(MIB))
    server = serve(env=room_environment(cluster))
    for recorder in cluster.recorders:
        recorder.signal(signal.SIGSTOP)
    server.step("read level")
    for _ in range(8):  # The uplink sheds once a second, and never its newest run.
        server.do("play", 30)
        time.sleep(0.5)
    for recorder in cluster.recorders:
        recorder.signal(signal.SIGCONT)
    assert cluster.json("rerun", server.save())["verdict"] == "identical"


def test_steps_that_read_past_the_limit_cost_only_themselves(serve, tmp_path):
    server = serve()
    server.do("play", 10)
    server.save()
    server.signal_uplink(signal.SIGSTOP)
    too_large = too_large_level(tmp_path)
    for _ in range(3):  # More than can wait, if they kept their space.
        server.step(f"read {too_large}")
    server.do("play", 100, 10, 1000)
    assert server.describe()["unlogged"] == 3
    server.signal_uplink(signal.SIGCONT)
    server.finish()


def test_a_press_at_a_dropped_step_is_answered_though_the_room_is_paused(serve, tmp_path):
    server = serve()
    server.do("play", 10)
    server.step(f"read {too_large_level(tmp_path)}")
    server.press()
    assert server.answer() == ["refused", "gap"]


def test_so_is_one_at_a_step_that_found_no_space_and_the_room_then_records_again(serve):
    server = serve()
    server.signal_uplink(signal.SIGSTOP)
    server.do("play", 80, 15, 65000)
    dropped = server.describe()["unlogged"]
    assert dropped > 0
    server.signal_uplink(signal.SIGCONT)
    server.press()
    assert server.answer() == ["refused", "gap"]
    server.do("play", 10, 15, 65000)
    assert server.describe()["unlogged"] == dropped


def test_an_unpaced_room_waits_for_its_uplink(serve):
    server = serve(unpaced=1, rate=1000)  # No checkpoint falls due, for which it would wait.
    server.signal_uplink(signal.SIGSTOP)
    server.tell("play", 120, 15, 65000)
    assert not server.answers_within(2)
    signal.pidfd_send_signal(server.uplinks[-1], signal.SIGCONT)
    assert server.hear() == "ok"
    assert server.describe()["unlogged"] == 0
    server.finish()
    server.expect_identical("--from", 0, "--to", 120)
