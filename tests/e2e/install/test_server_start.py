"""Servers that start in a poor process: a standard descriptor is closed, or threads are scarce."""
import pytest

from harness import BIN, COULD_NOT_RUN, Cluster, run


@pytest.fixture
def small(tmp_path):
    cluster = Cluster(tmp_path / "cluster", recorders=1, gateways=1)
    yield cluster
    cluster.close()


def start_under(cluster, script):
    recorder = cluster.recorders[0]
    recorder.arguments = ["bash", "-c", script, "bash", *recorder.arguments]
    cluster.start()
    return recorder


@pytest.mark.parametrize("closing", ["2>&-", "<&- >&- 2>&-"])
def test_a_recorder_with_closed_descriptors_logs_into_none_of_its_files(small, closing):
    recorder = start_under(small, f'exec "$@" {closing}')
    with open(f"/proc/{recorder.process.pid}/fd/2") as stream:
        assert stream.read() == ""
    assert recorder.stop() == 0
    assert not [path for path in recorder.data.iterdir() if b" level=" in path.read_bytes()]


def test_a_command_whose_output_is_closed_still_fails(small):
    small.start()
    run("bash", "-c", 'exec "$0" status >&-', BIN / "tickrec", env=small.env, code=COULD_NOT_RUN)


# A thread's stack is as large as the limit on stacks, so only a few fit in the address space.
@pytest.mark.parametrize("threads", [0, 3])
def test_a_recorder_that_is_refused_threads_runs_with_fewer(small, threads):
    if b"__asan_init" in (program := (BIN / "tickrec").read_bytes()) or b"__tsan_init" in program:
        pytest.skip("a sanitizer needs the whole address space")
    stack_kb = 4 * 2**20
    limits = f"ulimit -s {stack_kb} -v {threads * stack_kb + stack_kb // 2}"
    recorder = start_under(small, f'{limits} && exec "$@"')
    with open(f"/proc/{recorder.process.pid}/status") as status:
        assert f"Threads:\t{threads + 1}\n" in status.read()
    assert recorder.stop() == 0
