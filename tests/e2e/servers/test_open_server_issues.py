"""Known issues of recorded servers. Each test asserts the right behaviour in its last line."""
import itertools
import re

import pytest

from harness import CHECK_FAILED
from workshop import edited

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")

SERVER = """
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <tickrec/server.h>
#include <time.h>
#include <unistd.h>
volatile int frames, hits, damage = 1;
/* more */
__attribute__((noipa)) void frame(void) { /* frame */ }
int main(void) {
  /* start */
  while (++frames < 40) frame(), tickrec_end_step(), usleep(33000);
  tickrec_mark(1, "tester", "");
}"""
BUILDS = itertools.count()


def build(servers, source, *options):
    return servers.build_text("server.c", source, *options, name=f"{next(BUILDS)}/server")


def judge(servers, command, source, edits, *flags, options=()):
    file = servers.record(build(servers, source, *options)).file
    patch = build(servers, edited(source, *edits), *options)
    return servers.json(command, file, "--build", patch, *flags, code=None)["verdict"]


def test_an_endless_loop_on_another_thread_makes_a_hangs_mark(servers):
    source = edited(SERVER, "/* more */", """
        __attribute__((noipa)) int is_done(void) { return 0; }
        void* work(void* unused) { while (!is_done()) ++hits; return unused; }""",
                    "/* start */", "pthread_t thread; pthread_create(&thread, 0, work, 0);",
                    "< 40", "< 400", 'tickrec_mark(1, "tester", "");', "_exit(0);")
    done = servers.record(build(servers, source), code=None)
    assert done.returncode != 0 or re.search(r"\b(hang|hung)\b", done.stderr)


def test_a_harmless_patch_to_background_work_gets_a_verdict(servers):
    source = edited(SERVER, "/* more */", """
        #include <tickrec/background.h>
        __attribute__((noipa)) void dig(void) { ++hits; }
        __attribute__((noipa)) void rest(void) {}
        __attribute__((noipa)) void turn(void) { dig(); /* turn */ }
        void* work(void* unused) { for (tickrec_work_in_background();;) turn(); }""",
                    "/* start */", "pthread_t thread; pthread_create(&thread, 0, work, 0);")
    assert judge(servers, "rerun", source, ("/* turn */", "rest();")) in ("identical", "equivalent")


def test_a_fix_that_saves_otherwise_to_a_database_is_proved(servers):
    source = edited(SERVER, "/* more */", """
        #include <sqlite3.h>
        sqlite3* db;
        __attribute__((noipa)) void save(void) {
          char sql[99];
          sprintf(sql, "insert into blows values(%d); select * from blows", damage);
          sqlite3_exec(db, sql, 0, 0, 0);
        }""", "/* start */", """sqlite3_open("game.db", &db);
        sqlite3_exec(db, "pragma synchronous = off; create table blows(damage)", 0, 0, 0);""",
                    "/* frame */", """
        int hit = 1;
        if (frames % 3 == 0 && frames > 12) tickrec_put_input(1, &hit, sizeof hit);
        for (uint32_t player; tickrec_take_input(&player, &hit, sizeof hit);)
          damage = ++hits % 4 ? 1 : 0, save();""")
    (servers.folder / "damage.lua").write_text("function check(w) expect(w.damage > 0) end")
    assert judge(servers, "prove", source, ("? 1 : 0", "? 1 : 500"), "--check", "damage.lua",
                 options=["-lsqlite3", "-lm"]) == "proved"


def test_half_a_frame_fails_no_check_though_the_window_ends_inside_it(servers):
    source = edited(SERVER, "/* frame */", """
        if (frames == 9) ++hits, tickrec_mark(1, "tester", ""), usleep(200000), --hits, _exit(0);
        """)
    file = servers.record(build(servers, source)).file
    (servers.folder / "hits.lua").write_text("function check(w) expect(w.hits == 0) end")
    done = servers.tickrec("rerun", file, "--check", "hits.lua", code=None)
    assert done.returncode != CHECK_FAILED


def test_regions_that_two_threads_start_have_their_own_threadprivate_variables(servers):
    program = build(servers, """
        #include <pthread.h>
        #include <stdio.h>
        int own;
        #pragma omp threadprivate(own)
        void* set_all(void* number) {
          #pragma omp parallel num_threads(2)
          own = (long)number;
          return 0;
        }
        int main(void) {
          set_all((void*)1);
          pthread_t thread;
          pthread_create(&thread, 0, set_all, (void*)10), pthread_join(thread, 0);
          int sum = 0;
          #pragma omp parallel num_threads(2) reduction(+ : sum)
          sum += own;
          printf("%d\\n", sum);
        }""", "-fopenmp")
    assert servers.record(program).stdout == "2\n"
