"""A world holds nothing of how libc lays its locks out, since an update of libc may change that."""
import pytest

from harness import run
from workshop import Workshop, world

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
