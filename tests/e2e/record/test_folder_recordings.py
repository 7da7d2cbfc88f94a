"""A room that records to a folder keeps its saved marks, whatever becomes of the rest."""
import os
import signal
from pathlib import Path

import pytest

from duel import Desk
from harness import BIN, Program, clean_environment, wait_until
from recordings import wait_for_step


@pytest.mark.parametrize("tail", [bytes(10), bytes(100_000), b"\xff" * 5000, b"\x02\0\0\0" * 999],
                         ids=["few_zeroes", "zeroes", "ones", "like_entries"])
def test_a_saved_mark_outlives_what_a_power_cut_leaves_after_it(tmp_path, tail):
    desk = Desk(tmp_path)
    room = desk.record()
    spoilt = tmp_path / "spoilt.tickrec"
    spoilt.write_bytes(room.file.read_bytes() + tail)
    assert desk.json("rerun", spoilt, "--hashes")["hashes"] == [room.hashes[step]
                                                                for step in range(100, 201)]
    desk.tickrec("export", spoilt, "-o", tmp_path / "mark.tickrec")


def start_room(tmp_path, folder):
    arguments = [BIN / "synthetic-room", "--folder", folder, "--players", 1, "--mark", 10]
    return Program(tmp_path, "room", arguments, clean_environment(tmp_path)).start()


def answer_to_later_press(room):
    wait_for_step(room, 60)
    room.signal(signal.SIGUSR2)
    return max(room.wait_for("answer", 2), key=lambda answer: answer["step"])


def test_a_folder_whose_name_is_not_utf8_outlives_its_uplink(tmp_path):
    room = start_room(tmp_path, tmp_path / os.fsdecode(b"d\xe9g\xe2ts"))
    try:
        room.wait_for("answer")
        os.kill(room.children()[0], signal.SIGKILL)
        assert answer_to_later_press(room)["holders"]
    finally:
        room.kill()


def stop_uplink(room):
    uplink, = room.children()
    os.kill(uplink, signal.SIGSTOP)
    wait_until(lambda: ") T " in Path(f"/proc/{uplink}/stat").read_text(), "it has stopped")
    return uplink


def test_an_uplink_goes_on_from_a_file_whose_first_entry_was_cut(tmp_path):
    room = start_room(tmp_path, tmp_path / "folder")
    try:
        room.wait_for("started")  # It would not, if its first uplink died before saying hello.
        file, = wait_until(lambda: [path for path in Path(tmp_path, "folder").glob("*.tickrec")
                                    if path.stat().st_size > 1000], "the file has begun")
        uplink = stop_uplink(room)
        os.truncate(file, 100)
        os.kill(uplink, signal.SIGKILL)
        mark = answer_to_later_press(room)["mark"]
        assert Desk(tmp_path).json("rerun", file, "--mark", mark)["verdict"] == "identical"
    finally:
        room.kill()


@pytest.mark.parametrize("offset", [3, 90])
def test_an_uplink_keeps_the_marks_of_a_file_whose_start_is_damaged(serve, offset):
    server = serve()
    server.do("play", 10)
    server.save()
    saved = server.json("rerun", server.file)["mark"]
    server.signal_uplink(signal.SIGSTOP)
    with open(server.file, "r+b") as file:
        file.seek(offset)
        file.write(b"rot!")
    server.signal_uplink(signal.SIGKILL)
    server.do("play", 10)
    server.save()
    server.finish()
    assert server.json("rerun", server.file, "--mark", saved)["verdict"] == "identical"


def test_a_press_is_not_saved_to_a_hole_in_the_file(serve):
    """A write leaves one if the file is shortened just before it."""
    server = serve()
    server.do("play", 10)
    server.save()
    kept = server.file.stat().st_size
    server.do("play", 10)
    server.save()
    with open(server.file, "r+b") as file:
        file.seek(kept)
        file.write(bytes(server.file.stat().st_size - kept))
    server.do("play", 10)
    server.save()
    server.finish()
    server.expect_identical()


@pytest.mark.parametrize("has_backup", [False, True])
def test_a_press_is_not_saved_to_what_a_shortened_file_has_lost(serve, has_backup):
    server = serve()
    server.do("play", 10)
    server.save()
    backup = server.file.read_bytes() if has_backup else b""
    server.do("play", 10)
    server.save()
    server.file.write_bytes(backup)
    server.do("play", 10)
    server.save()
    server.finish()
    server.expect_identical()


def test_a_press_is_not_saved_to_a_file_that_was_removed(serve):
    server = serve()
    server.do("play", 10)
    server.save()
    server.file.unlink()
    server.do("play", 10)
    server.save()
    server.finish()
    server.expect_identical()


@pytest.mark.parametrize("place", ["object", "header"])
def test_a_hole_in_the_file_is_mended_before_a_press_is_saved(serve, tmp_path, place):
    server, level = serve(), os.urandom(200_000)
    (tmp_path / "level").write_bytes(level)
    server.step(f"read {tmp_path}/level")
    server.save()
    with open(server.file, "r+b") as file:
        file.seek(file.read().index(level[50_000:50_032]) if place == "object" else 0)
        file.write(bytes(32))
    server.do("play", 10)
    server.save()
    server.finish()
    server.expect_identical("--from", 0)
