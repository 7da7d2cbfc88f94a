"""A large build, and the files of a large set-up, are packed once on a machine and stored once."""
import os
import random
import shutil
import signal

import pytest

from harness import BIN, COULD_NOT_RUN, DIFFERS, REFUSED, run, wait_until
from processes import children_of, kill_each
from workshop import edited

SERVER = """
#include <fcntl.h>
#include <stdio.h>
#include <tickrec/server.h>
#include <unistd.h>
static char buffer[100000];
unsigned long sum;
int damage;
__attribute__((noipa)) void play(int frame) { sum += frame == 20 ? damage : 0; }
int main(int count, char** paths) {
  for (int i = 1; i < count; ++i) {
    const int file = open(paths[i], O_RDONLY);
    for (long size; (size = read(file, buffer, sizeof buffer)) > 0;)
      sum = 3 * sum + buffer[size / 2];
    close(file);
  }
  FILE* const rules = fopen("rules", "r");
  if (rules) fscanf(rules, "%d", &damage), fclose(rules);
  for (int frame = 0; frame < 40 || access("go-on", F_OK) == 0; ++frame) {
    if (frame == 30) tickrec_mark(1, "tester", "");
    play(frame);
    tickrec_end_step();
  }
}"""
MB = 1 << 20


def write_noise(path, megabytes):
    """It compresses 16:1, to keep the test light."""
    path.parent.mkdir(exist_ok=True)
    dice = random.Random(megabytes)
    path.write_bytes(b"".join(dice.randbytes(256) + bytes(3840) for _ in range(megabytes * 256)))
    return path


def write_zeros(path, megabytes):
    with open(path, "w") as file:
        file.truncate(megabytes * MB)
    return path


def rot(part):
    """As a disk does it: in place, with the same size and time."""
    before = part.stat()
    with open(part, "r+b") as file:
        file.seek(-2, os.SEEK_END)
        last = file.read()
        file.seek(-2, os.SEEK_END)
        file.write(bytes(byte ^ 0xff for byte in last))
    os.utime(part, ns=(before.st_atime_ns, before.st_mtime_ns))


class Machine:
    """Records a server with a large build, which reads a large map, to a cluster."""

    def __init__(self, servers, cluster):
        self.cluster = cluster
        write_noise(servers.folder / "art", 33)
        self.server = servers.build_text("server.c", SERVER, "--tickrec-assets=art")
        self.map = write_noise(cluster.folder / "maps/map", 40)
        self.files = []  # To read in its place.
        self.cache = cluster.folder / ".cache/tickrec/uplinks/parts-1"
        (cluster.folder / "go-on").touch()

    def start(self):
        return self.cluster.spawn(shutil.which("env"), "-C", self.cluster.folder, BIN / "tickrec",
                                  "record", "--", self.server, *(self.files or [self.map]))

    def start_in_an_outage(self):
        for recorder in self.cluster.recorders:
            recorder.kill()
        room = self.start()
        wait_until(lambda: "waiting mark was copied" in room.log.read_text(), "F8 is on the disk")
        return room

    def end_the_outage(self):
        for recorder in self.cluster.recorders:
            recorder.start()
        self.cluster.wait_ready()

    def send_unsent(self, *flags, **how):
        env = {**self.cluster.env, "TICKREC_CONFIG": str(self.cluster.folder / "room.toml")}
        return run(BIN / "tickrec", "uplink", "--send-unsent", *flags, env=env, **how)

    def part_folders(self):
        return list(self.cluster.unsent.glob(".parts-*"))

    def expect_whole_marks(self, count=1):
        def listed():
            marks = self.cluster.json("marks")["marks"]
            return len(marks) >= count and marks
        for mark in wait_until(listed, "the marks are listed"):
            report = self.cluster.json("rerun", mark["id"], "--from", 0, "--build", self.server)
            assert report["verdict"] == "identical"


@pytest.fixture
def machine(servers, make_cluster):
    return Machine(servers, make_cluster(recorders=3, gateways=1))


def await_answer(room):
    wait_until(lambda: "Saved as" in room.log.read_text(), "F8 is answered")
    return room


def uplink_of(room):
    [server] = room.children()
    [uplink] = wait_until(lambda: children_of(server), "the room has an uplink")
    return uplink


def kill_with_its_uplink(room):
    os.kill(uplink := uplink_of(room), signal.SIGSTOP)
    room.kill()
    kill_each([uplink])


def test_a_later_room_packs_and_stores_nothing_again_even_from_another_folder(machine):
    def objects_and_parts():
        stored = sum(path.stat().st_blocks * 512
                     for path in machine.cluster.recorders[0].data.rglob("*"))
        return stored, {path.stat().st_ino for path in machine.cache.iterdir()}

    await_answer(machine.start()).stop()
    stored, parts = objects_and_parts()
    machine.map = machine.map.parent.rename(machine.cluster.folder / "release-2") / "map"
    await_answer(machine.start()).stop()
    stored_later, parts_later = objects_and_parts()
    assert stored_later - stored < 1 * MB
    assert parts <= parts_later and len(parts_later - parts) <= 3  # The paths, and their lists.
    machine.expect_whole_marks(2)
    wait_until(lambda: not machine.part_folders(), "the sessions' own parts are removed")


def test_a_damaged_cache_and_a_map_that_is_written_over_change_no_recording(machine, servers):
    servers.env["HOME"] = str(machine.cluster.folder)
    servers.record(machine.server, machine.map)
    for part in machine.cache.iterdir():
        with open(part, "r+b") as damaged:
            damaged.seek(40)
            damaged.write(b"damage")
    room = machine.start_in_an_outage()
    write_zeros(machine.map, 40)
    machine.end_the_outage()
    await_answer(room)
    machine.expect_whole_marks()


def test_a_room_is_saved_though_every_part_in_the_cache_has_rotted(machine, servers):
    servers.env["HOME"] = str(machine.cluster.folder)
    servers.record(machine.server, machine.map)  # To a file, so no recorder has the parts.
    parts = list(machine.cache.iterdir())
    assert len(parts) >= 8
    for part in parts:
        rot(part)
    await_answer(machine.start())
    machine.expect_whole_marks()


def test_a_new_uplink_sends_the_parts_after_the_cache_has_gone(machine):
    room = machine.start_in_an_outage()
    shutil.rmtree(machine.cache)
    os.kill(uplink_of(room), signal.SIGKILL)
    machine.end_the_outage()
    await_answer(room)
    machine.expect_whole_marks()


def test_a_killed_rooms_mark_is_sent_from_its_unsent_folder_alone_wherever_that_is_moved(machine):
    kill_with_its_uplink(machine.start_in_an_outage())
    shutil.rmtree(machine.cache)
    machine.cluster.unsent = machine.cluster.unsent.rename(machine.cluster.folder / "moved")
    machine.end_the_outage()
    machine.send_unsent("--unsent", machine.cluster.unsent)
    machine.expect_whole_marks()
    assert not machine.part_folders()


def test_a_sender_says_so_if_a_part_has_rotted_and_the_next_room_packs_it_again(machine):
    kill_with_its_uplink(machine.start_in_an_outage())
    [folder] = machine.part_folders()
    for part in folder.iterdir():
        rot(part)  # The cache has the same file.
    write_zeros(machine.map, 40)
    machine.end_the_outage()
    assert "is damaged on this machine" in machine.send_unsent(code=REFUSED).stderr
    assert not machine.cluster.json("marks")["marks"]
    write_noise(machine.map, 40)
    await_answer(machine.start())
    machine.expect_whole_marks()


def test_a_mark_is_sent_though_its_parts_have_rotted_since_its_room_opened(machine):
    kill_with_its_uplink(machine.start_in_an_outage())
    [folder] = machine.part_folders()
    for part in folder.iterdir():
        rot(part)
    machine.end_the_outage()
    machine.send_unsent()
    machine.expect_whole_marks()


def test_a_live_room_saves_though_all_its_parts_are_deleted(machine):
    machine.files = [machine.map.relative_to(machine.cluster.folder)]
    for number in range(3):  # Such small ones share a part.
        machine.files.append(f"small-{number}")
        (machine.cluster.folder / machine.files[-1]).write_text(str(number) * 300_000)
    room = machine.start_in_an_outage()
    for folder in (machine.cache, *machine.part_folders()):
        shutil.rmtree(folder)
    machine.end_the_outage()
    await_answer(room)
    machine.expect_whole_marks()


def test_patches_and_changed_files_play_on_a_set_up_that_is_too_large_to_copy(servers):
    server = servers.build_text("server.c", edited(SERVER, '"rules"', '"../rules"'))
    (servers.folder / "rules").write_text("9")
    file = servers.record(server, write_zeros(servers.folder / "map", 260),
                          write_noise(servers.folder / "level", 1)).file
    assert [path.name for path in file.parent.iterdir()] == [file.name]
    harmless = servers.build_text("harmless/server.c", edited(
        edited(SERVER, '"rules"', '"../rules"'), "frame == 20", "frame % 99 == 20"))
    report = servers.json("rerun", file, "--build", harmless)
    assert report["verdict"] == "identical" and "../rules" in report["recorded_files"]
    (servers.folder / "rules").write_text("8")
    report = servers.json("rerun", file, "--file", servers.folder / "rules", code=DIFFERS)
    assert report["first_difference"]["fields"][0]["path"] == "damage"


def test_a_set_up_past_the_limit_is_refused_and_leaves_nothing(servers):
    server = servers.build_text("server.c", SERVER)
    write_zeros(servers.folder / "0", 64)
    for name in range(1, 161):
        os.link(servers.folder / "0", servers.folder / str(name))
    done = servers.tickrec("record", "--folder", "sessions", "--", server, *range(161),
                           code=COULD_NOT_RUN)
    assert "read over 10 GiB of files as it made its world, which is the limit" in done.stderr
    assert "lost each other" not in done.stderr
    assert not list((servers.folder / "sessions").iterdir())
