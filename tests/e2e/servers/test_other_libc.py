"""A world holds nothing of how libc lays its locks out, since an update of libc may change that."""
import os
from pathlib import Path

import pytest

from harness import BIN, DIFFERS, run
from servers import session_in
from workshop import Workshop, edited, world

OLD_BUILD = os.environ.get("TICKREC_TEST_OLD_BUILD")

# For a game's objects alone, it fills each with other bytes than this machine's libc would.
OTHER_LIBC = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#define FILLS(name, size)                                             \\
  int name(void* object, long second, long third) {                   \\
    if ((unsigned long)object >> 40 != 0x2a) {                        \\
      int (*real)(void*, long, long) = dlsym(RTLD_NEXT, #name);       \\
      return real(object, second, third);                             \\
    }                                                                 \\
    memset(object, 0x51, size);                                       \\
    return 0;                                                         \\
  }
FILLS(pthread_cond_destroy, 48)
#ifdef ALL
FILLS(pthread_cond_init, 48)
FILLS(pthread_mutex_init, 40) FILLS(pthread_mutex_destroy, 40)
FILLS(pthread_rwlock_init, 56) FILLS(pthread_rwlock_destroy, 56)
FILLS(pthread_barrier_init, 32) FILLS(pthread_barrier_destroy, 32)
FILLS(pthread_spin_init, 4) FILLS(pthread_spin_destroy, 4)
FILLS(sem_init, 32) FILLS(sem_destroy, 32)
#endif
"""


def other_libc(desk, *options):
    library = desk.folder / "other_libc.so"
    run("gcc", "-shared", "-fPIC", "-w", "-x", "c", "-", *options, "-o", library, env=desk.env,
        input=OTHER_LIBC)
    return str(library)


def test_a_server_does_the_same_and_re_runs_on_a_libc_with_other_layouts(servers):
    program = servers.build("thread_calls.cpp")
    usual = servers.env
    other = {**usual, "LD_PRELOAD": other_libc(servers, "-DALL")}
    for case in ("conditions", "mutexes", "shared_locks", "semaphores", "spins"):
        servers.env = other
        recorded = servers.record(program, case)
        servers.env = usual
        assert recorded.stdout == run(program, case, env=usual).stdout, case
        servers.expect_exact(recorded.file)


@pytest.mark.parametrize("destroy", [
    "pthread_cond_destroy",
    pytest.param("__real_pthread_cond_destroy", id="as a build of 0.3.0", marks=pytest.mark.xfail(
        strict=True, reason="journal/bugs/libc-update-changes-conditions.md"))])
def test_a_library_that_destroys_a_condition_re_runs_on_such_a_libc(tmp_path, destroy):
    shop = Workshop(tmp_path)
    step = f"pthread_cond_init(&event, nullptr), {destroy}(&event);"
    before = 'extern "C" int __real_pthread_cond_destroy(pthread_cond_t*);'
    game = shop.build(world("pthread_cond_t event;", step, before, headers=["pthread.h"]))
    usual = shop.env
    shop.env = {**usual, "LD_PRELOAD": other_libc(shop)}
    file = shop.play(game, 20, lead=10)
    shop.env = usual
    assert shop.json("rerun", file, code=None)["verdict"] == "identical"


LOCKS = """
#include <pthread.h>
#include <semaphore.h>
#include <tickrec/server.h>
pthread_mutex_t mutex;
pthread_rwlock_t lock;
pthread_cond_t event;
sem_t jobs;
__attribute__((noipa)) void set_up(void) {
  pthread_mutexattr_t mutexes;
  pthread_mutexattr_init(&mutexes), pthread_mutexattr_settype(&mutexes, PTHREAD_MUTEX_NORMAL);
  pthread_mutexattr_setprotocol(&mutexes, PTHREAD_PRIO_INHERIT);
  pthread_mutex_init(&mutex, &mutexes);
  pthread_rwlockattr_t locks;
  pthread_rwlockattr_init(&locks), pthread_rwlockattr_setpshared(&locks, 1);
  pthread_rwlock_init(&lock, &locks);
  pthread_condattr_t events;
  pthread_condattr_init(&events), pthread_condattr_setpshared(&events, 1);
  pthread_cond_init(&event, &events);
  sem_init(&jobs, 1, 3);
}
int main(void) {
  set_up();
  for (int frame = 0; frame < 5; ++frame) tickrec_end_step();
  tickrec_mark(1, "tester", "");
}"""


def test_locks_that_libc_set_up_as_in_0_3_0_differ_only_by_their_state(servers):
    def build(source, *options):
        return servers.build_text("server.c", source, *options,
                                  name=servers.new_folder() / "server")

    calls = "pthread_mutex_init", "pthread_rwlock_init", "pthread_cond_init", "sem_init"
    older = build(LOCKS, *(f"-D{call}=__real_{call}" for call in calls),
                  "-Wl,--unresolved-symbols=ignore-all")
    rerun = "rerun", servers.record(older).file, "--build"
    servers.tickrec(*rerun, build(LOCKS))
    for change in ("1, 3", "1, 4"), ("MUTEX_NORMAL", "MUTEX_RECURSIVE"):
        servers.tickrec(*rerun, build(edited(LOCKS, *change)), code=DIFFERS)


@pytest.mark.skipif(not OLD_BUILD, reason="TICKREC_TEST_OLD_BUILD is not set")
def test_the_last_release_records_a_new_build_that_has_locks(servers):
    program, folder = servers.build_text("server.c", LOCKS), servers.new_folder()
    run(BIN / "tickrec-link", program, env=servers.env)
    done = run(Path(OLD_BUILD) / "bin/tickrec", "record", "--folder", folder / "sessions", "--",
               f"{program}.so", env=servers.env)
    assert "cannot be re-run" not in done.stderr
    servers.expect_exact(session_in(folder))
