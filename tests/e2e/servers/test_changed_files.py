"""--file gives a patch other scripts and data than the room read (rule 48)."""
import re

import pytest

from harness import COULD_NOT_RUN, DIFFERS, INCONCLUSIVE, OK
from workshop import edited

# Each way of reading gives the number in a file, or 0.
SERVER = """
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <tickrec/server.h>
#include <unistd.h>
int frame, first, later;
__attribute__((noipa)) int streamed(const char* name) {
  int value = 0;
  FILE* file = fopen(name, "r");
  if (file) fscanf(file, "%d", &value), fclose(file);
  return value;
}
__attribute__((noipa)) int by_size(const char* name) {
  FILE* file = fopen(name, "r");
  fseek(file, 0, SEEK_END);
  const long size = ftell(file);
  char* text = calloc(size + 1, 1);
  rewind(file), fread(text, 1, size, file), fclose(file);
  const int value = atoi(text);
  return free(text), value;
}
__attribute__((noipa)) int mapped(const char* name, int how) {
  struct stat status;
  const int file = open(name, O_RDONLY);
  fstat(file, &status);
  char* text = mmap(0, status.st_size, PROT_READ, how, file, 0);
  const int value = atoi(text);
  return munmap(text, status.st_size), close(file), value;
}
__attribute__((noipa)) int listed(const char* name) {
  int sum = 0;
  char path[300];
  DIR* folder = opendir(name);
  for (struct dirent* entry; (entry = readdir(folder));) {
    if (entry->d_name[0] == '.') continue;
    snprintf(path, sizeof path, "%s/%s", name, entry->d_name);
    sum += entry->d_type == DT_DIR ? listed(path) : streamed(path);
  }
  return closedir(folder), sum;
}
__attribute__((noipa)) int size_of(const char* name) {
  struct stat status;
  return stat(name, &status) ? -1 : status.st_size;
}
__attribute__((noipa)) int saved(const char* name) {
  FILE* file = fopen(name, "w");
  return fputs("3", file), fclose(file);
}
__attribute__((noipa)) int copied(const char* name) {
  const int from = open(name, O_RDONLY), to = open("copy", O_WRONLY | O_CREAT, 0600);
  sendfile(to, from, 0, 99), close(from), close(to);
  return streamed("copy");
}
int main(void) {
  first = FIRST;
  for (; frame < 30; ++frame) {
    if (frame == 10) later = LATER;
    if (frame == 20) printf("%d\\n", first + later);
    tickrec_end_step();
  }
  tickrec_mark(1, "tester", "");
}"""
DAMAGE = 'streamed("data/damage.cfg")'


class Room:
    """A recording of SERVER, which has data/damage.cfg with 10 in it."""

    def __init__(self, servers, first="0", later="0", files=()):
        self.servers, self.source = servers, edited(SERVER, "FIRST", first, "LATER", later)
        self.write({"data/damage.cfg": "10", **dict(files)})
        program, folder = servers.build_text("server.c", self.source), servers.new_folder()
        servers.tickrec("record", "--folder", folder, "--", program)
        self.file, = folder.glob("*.tickrec")

    def write(self, files):
        for name, text in files.items():
            (self.servers.folder / name).parent.mkdir(parents=True, exist_ok=True)
            (self.servers.folder / name).write_text(text)

    def report(self, *arguments, code=DIFFERS):
        return self.servers.json("rerun", self.file, *arguments, code=code)

    def values(self, *arguments, path):
        """After the last step, in the patch."""
        return self.servers.json("inspect", self.file, path, *arguments)["value"]

    def refusal(self, *arguments):
        return self.servers.tickrec("rerun", self.file, *arguments, code=COULD_NOT_RUN).stderr


def changes(report):
    difference = report["first_difference"]
    return difference["step"], {one["path"]: one["patched"] for one in difference["fields"]}


@pytest.mark.parametrize("read", [
    DAMAGE, 'streamed("./data//damage.cfg")', 'by_size("data/damage.cfg")',
    'mapped("data/damage.cfg", MAP_PRIVATE)', 'mapped("data/damage.cfg", MAP_SHARED)',
    'listed("data")', '(chdir("data"), streamed("damage.cfg"))',
    'streamed(realpath("data/damage.cfg", (char[4096]){0}))'])
def test_a_file_of_another_size_is_found_however_it_is_read(servers, read):
    room = Room(servers, read)
    for number in ("7", "123456"):
        room.write({"new.cfg": number})
        report = room.report("--file", "data/damage.cfg=new.cfg")
        assert changes(report) == (0, {"first": number})
        assert report["changed_files"] == [str(servers.folder / "data/damage.cfg")]
        assert not [name for name in report["recorded_files"] if "damage" in name]


def test_every_read_gets_the_new_file_whatever_its_spelling(servers):
    room = Room(servers, DAMAGE, f'by_size("{servers.folder}/data/../data/damage.cfg")')
    room.write({"data/damage.cfg": "250"})
    assert [room.values("--file", "data/damage.cfg", path=path) for path in ("first", "later")] == [
        250, 250]


@pytest.mark.parametrize("first", [DAMAGE + " < 0", 'streamed("data/other.cfg")'],
                         ids=["checked", "beside"])
@pytest.mark.parametrize("later", [
    'streamed("link.cfg")', 'streamed("current/damage.cfg")',
    '(rename("data", "old"), later = streamed("old/damage.cfg"), rename("old", "data"), later)'
], ids=["link", "linked_folder", "moved_folder"])
def test_and_by_whatever_name(servers, first, later):
    (servers.folder / "link.cfg").symlink_to("data/damage.cfg")
    (servers.folder / "current").symlink_to("data")
    room = Room(servers, first, later, {"data/other.cfg": "0"})
    room.write({"data/damage.cfg": "25"})
    assert room.values("--file", "damage.cfg=data/damage.cfg", path="later") == 25
    if DAMAGE in first or "link" in later:
        assert changes(room.report("--file", "data")) == (10, {"later": "25"})
    else:  # Nothing shows that the two folders are one.
        assert "could be any of the room's" in room.refusal("--file", "data")


def test_or_by_a_hard_link_alone(servers):
    (servers.folder / "data").mkdir()
    (servers.folder / "data/damage.cfg").touch()
    (servers.folder / "link.cfg").hardlink_to(servers.folder / "data/damage.cfg")
    room = Room(servers, 'streamed("data/other.cfg")', 'streamed("link.cfg")',
                {"data/other.cfg": "0"})
    room.write({"data/damage.cfg": "25"})
    report = room.report("--file", "data", code=None)
    assert (report["verdict"], report["doubt"]) == ("inconclusive", "changed_files")
    given = report["advice"].split()[-1].replace("NEW.", "data/damage.cfg")
    assert changes(room.report("--file", given)) == (10, {"later": "25"})


def test_a_hard_link_that_is_among_the_given_files_leaves_no_doubt(servers):
    (servers.folder / "data").mkdir()
    (servers.folder / "data/damage.cfg").touch()
    (servers.folder / "backup.cfg").hardlink_to(servers.folder / "data/damage.cfg")
    room = Room(servers, DAMAGE, files={"data/README": "unused"})
    assert room.report("--file", "data", code=0)["verdict"] == "identical"


@pytest.mark.parametrize("start, first_step", [(0, 0), (5, 5), (25, 9)])
def test_the_patch_plays_from_before_the_first_read_and_no_earlier(servers, start, first_step):
    room = Room(servers, later=DAMAGE)
    room.write({"data/damage.cfg": "11"})
    report = room.report("--file", "data/damage.cfg", "--from", start)
    assert (report["first_step"], report["method"]) == (first_step, "graft")
    assert changes(report) == (10, {"later": "11"})


def test_a_folder_brings_new_files_and_folders_into_listings(servers):
    room = Room(servers, 'listed("data")', files={"data/z.cfg": "1"})
    room.write({"copy/damage.cfg": "10", "copy/a.cfg": "200", "copy/mod/deep/b.cfg": "3000"})
    assert room.values("--file", "copy", path="first") == 3211
    assert room.values("--file", "data/mod=copy/mod", path="first") == 3011
    assert room.values("--file", "data/a.cfg=copy/a.cfg", path="first") == 211


def test_a_file_that_the_room_missed_is_there(servers):
    room = Room(servers, 'streamed("data/extra.cfg")')
    room.write({"data/extra.cfg": "5"})
    assert room.values("--file", "data/extra.cfg", path="first") == 5
    assert room.report("--file", "data", code=INCONCLUSIVE)["doubt"] == "changed_files"


def test_a_file_that_is_only_measured_has_its_new_size(servers):
    room = Room(servers, 'size_of("data/damage.cfg")')
    room.write({"data/damage.cfg": "12345"})
    assert room.values("--file", "data/damage.cfg", path="first") == 5
    report = room.report("--file", "data/damage.cfg", code=INCONCLUSIVE)
    assert "never read it" in report["notes_on_files"][0]


def test_files_that_are_as_the_room_read_them_pass_and_the_report_says_so(servers):
    room = Room(servers, DAMAGE, 'saved("data/save")')
    room.write({"data/save": "another", "data/client-only.png": ""})
    for given, said in [("data", "none is unlike"), ("data/damage.cfg", "as the room read it")]:
        report = room.report("--file", given, code=OK)
        assert (report["verdict"], report["changed_files"]) == ("identical", [])
        assert said in report["notes_on_files"][0]
    assert "never used 1 of" in room.report("--file", "data", code=OK)["notes_on_files"][1]


def test_an_edit_that_leaves_the_same_state_passes(servers):
    room = Room(servers, DAMAGE)
    room.write({"data/damage.cfg": "10 # as before"})
    assert room.report("--file", "data", code=OK)["verdict"] == "equivalent"


def test_a_build_may_come_with_a_file_that_only_it_reads(servers):
    room = Room(servers, DAMAGE)
    room.write({"data/bonus.cfg": "4", "data/damage.cfg": "20"})
    reads = servers.build_text("reads.c", edited(
        room.source, "later = 0", 'later = streamed("data/bonus.cfg")'), name="next/server")
    both = "--build", reads, "--file", "data"
    assert [room.values(*both, path=path) for path in ("first", "later")] == [20, 4]
    report = room.report("--build", servers.folder / "server", "--file", "data/bonus.cfg",
                         code=INCONCLUSIVE)
    assert "never used" in report["reason"] and "bonus.cfg" in report["reason"]


def test_what_cannot_be_tried_is_refused_with_its_cause(servers):
    room = Room(servers, DAMAGE + ' + streamed("a/rules") + streamed("b/rules")',
                'streamed("save") + saved("save")', {"a/rules": "1", "b/rules": "2", "save": "1"})
    room.write({"new": "5", "other/unknown.txt": ""})
    (servers.folder / "empty").mkdir()
    damage = servers.folder / "data/damage.cfg"
    for arguments, cause in [
            (["data/damge.cfg=new"], f"never used data/damge.cfg.*It did read {damage}"),
            (["maps/damage.cfg=new"], f"never used maps/damage.cfg.*It did read {damage}"),
            (["rules=new"], "could be any of the room's .*a/rules, .*b/rules"),
            (["save=new"], "save cannot be changed, since the room writes it"),
            (["other"], "the room used none of the folder's files"),
            (["empty"], "has no files"),
            (["=new"], "needs PATH=NEW"),
            (["data", "--file", "damage.cfg=new"], "is given twice")]:
        assert re.search(cause, room.refusal("--file", *arguments))
    gone = servers.tickrec("rerun", room.file, "--file", "a/rules=gone", code=None)
    assert gone.returncode not in (OK, DIFFERS) and "there is no file or folder gone" in gone.stderr


def test_one_spelling_of_two_files_is_refused(servers):
    room = Room(servers, DAMAGE, f'(chdir("map"), {DAMAGE})', {"map/data/damage.cfg": "20"})
    room.write({"new": "5"})
    assert "another working folder" in room.refusal("--file", "map/data/damage.cfg=new")


def test_a_copy_of_a_changed_file_is_not_read_as_the_room_read_it(servers):
    room = Room(servers, later='copied("data/damage.cfg")')
    room.write({"data/damage.cfg": "11"})
    report = room.report("--file", "data/damage.cfg", code=INCONCLUSIVE)
    assert report["doubt"] == "unrecorded" and "copies" in report["reason"]


def test_files_past_the_limit_are_refused_unread(servers):
    room = Room(servers, DAMAGE)
    with open(servers.folder / "data/huge", "w") as huge:
        huge.truncate(1 << 40)
    assert "Name a smaller folder" in room.refusal("--file", "data")
