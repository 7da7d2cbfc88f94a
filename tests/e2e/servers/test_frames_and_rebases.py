"""A check judges a server's whole frames, and a server's mark moves without its start."""
import pytest

from harness import CHECK_FAILED, INCONCLUSIVE, OK

HEAD = """#include <poll.h>
#include <unistd.h>
#include <thread>
#include <vector>
#include <tickrec/server.h>
"""
SUM = "expect(w.purse + w.vault == 9)"


def find(servers, frame, body, code, *flags):
    done = servers.record(servers.build_text("server.cpp", HEAD + """
        volatile long purse = 9, vault;
        int main() {
          vault = 0;
          for (int frame = 0; frame < 3; ++frame) { tickrec_end_step(); %s }
          tickrec_end_step();
          tickrec_mark(1, "", "");
        }""" % frame))
    (servers.folder / "sum.lua").write_text(f"function check(w, step) {body} end")
    servers.tickrec("rerun", done.file, "--check", "sum.lua", *flags, code=code)
    return servers.tickrec("find", done.file, "--check", "sum.lua", code=code).stdout


@pytest.mark.parametrize("wait", [
    "usleep(100000);", "if (!frame) std::jthread([] { usleep(2500000); }).join();"])
def test_half_a_frame_fails_no_check(servers, wait):
    find(servers, f"--purse; {wait} ++vault;", SUM, OK)


@pytest.mark.parametrize("body", [
    SUM, "expect(not last or w.purse == last) last = w.purse", "expect(step.number ~= 3)"])
def test_a_failure_before_a_sleep_stands(servers, body):
    assert "step" in find(servers, "--purse; usleep(100000);", body, CHECK_FAILED)


@pytest.mark.parametrize("frame", [
    "--purse; poll(0, 0, 100); ++vault;", "usleep(50000); --purse; usleep(100000); ++vault;",
    "--purse; usleep(100000); usleep(1000); ++vault;"])
def test_so_does_one_that_a_loop_of_events_leaves_until_its_next_tick(servers, frame):
    find(servers, frame, SUM, CHECK_FAILED)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_window_that_ends_in_half_a_frame_fails_no_check(servers):
    find(servers, "--purse; usleep(200000); ++vault;", SUM, OK, "--from", 0, "--to", 4)


SERVER = HEAD + """
    struct Enemy { /*fields*/ int health = 0; };
    struct Level { std::vector<Enemy> enemies{2}; };
    Enemy boss;
    __attribute__((noipa)) Level* load() { return new Level; }
    __attribute__((noipa)) void frame(Level* level, int n) {
      boss.health += n % 7, level->enemies[1].health += boss.health; /*more*/
      if (n == 30) tickrec_mark(1, "tester", "odd");
    }
    int main() {
      std::thread([] { for (;;) usleep(20000); }).detach();
      Level* level = load();
      for (int n = 1; n <= 40; ++n) frame(level, n), tickrec_end_step();
      _exit(0);
    }"""


def test_a_mark_with_no_start_is_rebased(servers):
    def rebase(mark, source, name, *flags, code=OK):
        build = servers.build_text("server.cpp", source)
        return servers.tickrec("rebase", mark, "--build", build, "-o", f"{name}.tickrec", *flags,
                               code=code).stdout

    mark = servers.record(servers.build_text("server.cpp", SERVER)).file
    rebase(mark, SERVER, "first", "--from", 10)
    later = SERVER.replace("/*fields*/", "int hits[8]{};").replace(
        "/*more*/", "for (int i = 0; i < 8; ++i) boss.hits[i] += n % (i + 9);")
    assert "With the world converted" in rebase("first.tickrec", later, "second")
    rebase("first.tickrec", later.replace("<= 40", "<= 41"), "tuned")
    longer = later.replace("frame(level, n),", "frame(level, n), getpid(),")
    assert "waits inside main" in rebase("first.tickrec", longer, "third", code=INCONCLUSIVE)
