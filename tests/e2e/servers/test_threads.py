"""A recorded server's threads, against the real libc and kernel."""
import pytest

CASES = """lifetimes cancels mutexes shared_locks conditions semaphores futexes once own_state
    properties sleeps spins long_work outside_jobs""".split()


@pytest.mark.parametrize("compiler, level", [("g++", "-O2"), ("g++", "-O0"), ("clang++-19", "-O2")])
def test_threads_do_what_libcs_do(servers, compiler, level):
    program = servers.build("thread_calls.cpp", level, compiler=compiler)
    for case in CASES:
        assert servers.expect_as_plain(program, case).stdout.endswith("done 7\n"), case


@pytest.mark.parametrize("compiler", ["gcc", "clang-19"])
def test_so_do_those_of_c(servers, compiler):
    program = servers.build("thread_calls.c", compiler=compiler)
    assert servers.expect_as_plain(program).stdout.endswith("done 7\n")
