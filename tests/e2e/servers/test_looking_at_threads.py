"""Checks, `blame` and `log` say so where they cannot see into a server's threads."""
import pytest

from harness import CHECK_FAILED, COULD_NOT_RUN, OK, REFUSED

CASTLE = """#include <unistd.h>
#include <tickrec/server.h>
struct Castle { int health; };
int frame;
void never_waits(void) { volatile int moat = frame; }
int main(void) {
  struct Castle castle = {100};
  int unused[4] = {7, 8, 9, 10};
  while (++frame < 40) {
    castle.health -= 5, never_waits();
    __asm__ volatile("" : : "r"(&castle) : "memory");
    tickrec_end_step();
  }
}"""

JOBS = """#include <pthread.h>
#include <unistd.h>
#include <tickrec/background.h>
#include <tickrec/server.h>
int height;
void make_noise(const void* seed, size_t seed_size, void* out, size_t out_size) {
  *(int*)out = *(int*)seed + 1;  // JOB
}
void* map_thread(void* unused) {
  for (int seed = 0;; ++seed)
    tickrec_run_outside(make_noise, &seed, 4, &height, 4);  // CALL
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, map_thread, 0);
  while (height < 5) tickrec_end_step(), usleep(20000);
}"""


@pytest.mark.parametrize("compiler, level", [("gcc", "-O0"), ("gcc", "-O2"), ("clang-19", "-O2")])
def test_a_stack_variable_is_nil_only_while_no_thread_waits_there(servers, compiler, level):
    file = servers.record(servers.build_text("castle.c", CASTLE, level, compiler=compiler)).file

    def check(name, rule, code):
        lua = servers.folder / "check.lua"
        lua.write_text(f"""function check(world) expect(true) local it = world["{name}"]
            if it ~= nil then expect({rule}) end end""")
        return servers.tickrec("find", file, "--from", 0, "--check", lua, code=code).stderr

    check("main::castle", "it.health >= 0", CHECK_FAILED)
    check("never_waits::moat", "false", OK)
    check("main::castle#9", "false", OK)
    assert "no variable 'main::castel'" in check("main::castel", "false", COULD_NOT_RUN)
    check("main::unused", "it[0] ~= 7", CHECK_FAILED if level == "-O0" else COULD_NOT_RUN)


@pytest.mark.parametrize("compiler", ["gcc", "clang-19"])
def test_one_that_is_a_constant_at_its_first_wait_is_read_there_too(servers, compiler):
    program = servers.build_text("score.c", """#include <tickrec/server.h>
        volatile int frame;
        __attribute__((noinline)) int play(int score) { return frame = frame + 1, score & frame; }
        int main(void) {
          int score = -3;
          tickrec_end_step();
          while (frame < 30) {
            score += 10 + play(score);
            tickrec_end_step();
          }
          return score == 0;
        }""", "-O2", compiler=compiler)
    file, lua = servers.record(program).file, servers.folder / "check.lua"
    for rule, is_at_once in ("it ~= -3", True), ("it < 50", False):
        lua.write_text(f"""function check(world) local it = world["main::score"]
            if it ~= nil then expect({rule}) end end""")
        found = servers.json("find", file, "--from", 0, "--check", lua, code=CHECK_FAILED)
        assert (found["step"] <= 1) == is_at_once


def test_an_outside_job_is_not_said_to_crash_under_a_tracer(servers):
    file = servers.record(servers.build_text("jobs.c", JOBS, "-O0")).file
    job, call = (JOBS[:JOBS.index(label)].count("\n") + 1 for label in ("// JOB", "// CALL"))
    assert f"jobs.c:{call}, in map_thread" in servers.tickrec("blame", file, "height").stdout
    done = servers.tickrec("log", file, f"jobs.c:{job}", "seed_size", "--from", 0, code=REFUSED)
    assert "an outside job" in done.stderr and "did not run" not in done.stdout
