"""A recorded server's parallel loops, against the real libgomp and libtbb."""
import os
import signal

import pytest

from harness import BIN, run, wait_until
from servers import PROGRAMS

KINDS = {"own": [], "openmp": ["-fopenmp"], "tbb": ["-DWITH_TBB", "-ltbb"]}
each_kind = pytest.mark.parametrize("kind", KINDS)
pytestmark = pytest.mark.skipif(os.cpu_count() == 1, reason="a team has a member for each core")


def build_cases(servers, kind, *options):
    return servers.build("loop_cases.cpp", "-O2", *KINDS[kind], *options)


def faults(servers, *command, flags=()):
    report = servers.json("doctor", "--steps", 8, *flags, "--", *command, code=None)
    return {finding["kind"]: finding for finding in report["findings"] if finding["fault"]}


def expect_exact_on_any_threads(servers, program, *arguments, **how):
    servers.env["TICKREC_JOB_THREADS"] = "4"
    done = servers.expect_as_plain(program, *arguments, **how)
    for threads in "1", "16":
        servers.env["TICKREC_JOB_THREADS"] = threads
        assert servers.json("rerun", done.file, "--from", 0)["verdict"] == "identical"


@pytest.mark.parametrize("level", ["-O0", "-O3"])
def test_openmp_does_what_libgomps_does(servers, level):
    program = servers.build("openmp_calls.cpp", level, "-fopenmp")
    expect_exact_on_any_threads(servers, program)
    assert faults(servers, program) == {}


@pytest.mark.parametrize("compiler, level", [("g++", "-O2"), ("clang++-19", "-O0")])
def test_tbb_does_what_libtbbs_does(servers, compiler, level):
    program = servers.build("tbb_calls.cpp", level, "-ltbb", compiler=compiler)
    expect_exact_on_any_threads(servers, program)
    assert faults(servers, program) == {}
    assert "slots 8 1\n" in servers.record(program, "slots").stdout


def test_tbb_has_more_jobs_than_a_small_machine_has_cores_and_keeps_their_slots_apart(servers):
    run("gcc", "-shared", "-fPIC", "-xc", "-", "-o", servers.folder / "two_cores.so",
        env=servers.env, input="""
            #include <unistd.h>
            long __sysconf(int name);
            long sysconf(int name) { return name == _SC_NPROCESSORS_ONLN ? 2 : __sysconf(name); }
        """)
    program = servers.build("tbb_calls.cpp", "-O2", "-ltbb")
    servers.env["LD_PRELOAD"] = str(servers.folder / "two_cores.so")
    expect_exact_on_any_threads(servers, program)
    assert faults(servers, program) == {}
    assert "jobs 8 on 2 cores\n" in servers.record(program, "slots").stdout


def test_a_region_that_counts_on_more_threads_than_it_can_have_ends_the_room(servers):
    program = servers.build_text("shares.c", """
        #include <omp.h>
        #include <stdio.h>
        int done[40];
        int main(void) {
          #pragma omp parallel for num_threads(40)
          for (int i = 0; i < 40; ++i) ++done[i];
          omp_set_num_threads(40);
          #pragma omp parallel for schedule(dynamic)
          for (int i = 0; i < 40; ++i) done[i] += omp_get_thread_num() < 40;
          printf("shared out %d\\n", done[39]), fflush(stdout);
          #pragma omp parallel
          ++done[omp_get_thread_num()];
          printf("by number %d\\n", done[39]);
        }""", "-fopenmp")
    done = servers.tickrec("record", "--off", "--", program, code=None, input="")
    assert done.stdout == "shared out 2\n"
    assert "asked for 40 threads and got 16" in done.stderr


@each_kind
def test_jobs_may_use_descriptors_and_locks_that_an_interrupted_thread_has(servers, kind):
    program = build_cases(servers, kind)
    expect_exact_on_any_threads(servers, program, "pipe")
    # Plain, that thread would starve the jobs.
    done = servers.record(program, "held")
    assert done.stdout.endswith(" 1280\n")
    servers.expect_exact(done.file)
    assert faults(servers, program, "held") == faults(servers, program, "pipe") == {}
    kept = servers.tickrec("record", "--off", "--", program, "kept", code=None, input="")
    assert "waits in pthread_mutex_lock for thread 2, which keeps that lock" in kept.stderr


@each_kind
def test_the_doctor_finds_a_race(servers, kind):
    program = build_cases(servers, kind)
    assert "race" in faults(servers, program, "neighbours")
    assert faults(servers, program, "total")["shared_write"]["places"] == [
        "a local variable of the code that starts the loop"]


def test_a_job_may_exit_and_its_crash_is_marked(servers, cluster):
    program = build_cases(servers, "openmp")
    servers.env["TICKREC_JOB_THREADS"] = "4"
    done = servers.record(program, "exit", code=7)
    assert done.stdout == "ends in frame 5\n"
    servers.expect_exact(done.file)
    room = cluster.spawn("tickrec", "record", "--", program, "crash")
    assert room.process.wait(120) == -signal.SIGSEGV
    [listed] = wait_until(lambda: cluster.json("marks")["marks"], "the crash is marked")
    assert "play(" in cluster.tickrec("show", listed["id"]).stdout
    assert "signal 11" in cluster.tickrec("rerun", listed["id"]).stdout


def test_a_job_that_watches_the_clock_ends_and_one_that_waits_for_a_later_job_is_named(servers):
    program = build_cases(servers, "own")
    expect_exact_on_any_threads(servers, program, "clock")
    servers.env["TICKREC_JOB_THREADS"] = "1"
    spun = servers.tickrec("record", "--off", "--", program, "spin", code=None, input="")
    assert "spins, waiting for a later job" in spun.stderr


def work_ms(servers, program, case, threads):
    servers.env["TICKREC_JOB_THREADS"] = threads
    report = servers.json("doctor", "--steps", 3, "--", program, case, 2_000_000, code=None)
    [costs] = [finding for finding in report["findings"] if finding["kind"] == "costs"]
    slow = any(finding["kind"] == "too_slow" for finding in report["findings"])
    return float(costs["places"][1].split(": ")[1].split()[0]), slow


def test_the_doctor_counts_a_loop_as_on_several_cores_unless_its_jobs_take_turns(servers):
    """No processor does 128 million of those rounds in 33 ms."""
    program = build_cases(servers, "own")
    alone, is_slow = work_ms(servers, program, "sound", "1")
    assert is_slow
    assert work_ms(servers, program, "sound", "16")[0] < alone / 4
    assert work_ms(servers, program, "in_turn", "16")[1]


def test_a_patch_to_a_loop_gets_its_verdict_and_a_write_is_blamed_on_its_job(servers):
    text = (PROGRAMS / "loop_cases.cpp").read_text()
    file = servers.record(servers.build_text("edited.cpp", text, "-O2", "-fopenmp"), "sound").file
    for old, new, verdicts in [("i >= 40", "i >= 41", {"identical", "equivalent"}),
                               ("items[i] + i,", "items[i] + i + (frame == 9),", {"differs"})]:
        patched = servers.build_text("new/edited.cpp", text.replace(old, new), "-O2", "-fopenmp")
        assert servers.json("rerun", file, "--build", patched, code=None)["verdict"] in verdicts
    assert "edited.cpp:" in servers.tickrec("blame", file, "items[63]", "--step", 9).stdout


def test_a_shared_library_may_have_loops(servers):
    servers.build_text("sum.c", """
        double sum(int count) {
          double total = 0;
          #pragma omp parallel for reduction(+ : total) schedule(dynamic)
          for (int i = 0; i < count; ++i) total += i;
          return total;
        }""", "-fopenmp", "-shared", name="libsum.so")
    program = servers.build_text("main.c", """
        #include <stdio.h>
        double sum(int count);
        int main(void) { printf("%g\\n", sum(1000)); }""",
                                 f"-L{servers.folder}", "-lsum", f"-Wl,-rpath,{servers.folder}")
    servers.expect_as_plain(program)


@pytest.mark.parametrize("compiler, text, named", [
    ("g++", """int main() {
        #pragma omp parallel
        #pragma omp task
        puts("task");
        #pragma omp parallel for ordered
        for (int i = 0; i < 9; ++i)
        #pragma omp ordered
        puts("in order");
        tbb::task_group group;
        group.run_and_wait([] {});
        group.wait();
     }""", ["omp task (GOMP_task)", "omp ordered", "tbb::task_group"]),
    ("g++", """int main() {
        tbb::combinable<int> sums;
        tbb::concurrent_vector<int> list;
        tbb::concurrent_hash_map<int, int> map;
        tbb::concurrent_queue<int> queue;
        tbb::concurrent_unordered_set<int> set;
        tbb::parallel_for(0, 99, [&](int i) {
          sums.local() += i, list.push_back(i), map.insert({i, i}), queue.push(i), set.insert(i);
        });
     }""", ["combinable", "concurrent_vector", "hash_map", "concurrent_queue", "unordered"]),
    ("clang++-19", 'extern "C" void __kmpc_barrier(void*); int main() { __kmpc_barrier(0); }',
     ["OpenMP as Clang compiles it"])], ids=["constructs", "containers", "clang"])
def test_what_is_not_supported_is_named_as_it_is_linked(servers, compiler, text, named):
    stand_in = servers.folder / "libomp.so"  # Clang's is not installed.
    run("gcc", "-shared", "-xc", "-", "-o", stand_in, env=servers.env,
        input="void __kmpc_barrier(void) {}")
    options = ["-fopenmp", "-ltbb"] if compiler == "g++" else [stand_in]
    program = servers.build_text("odd.cpp", "#include <cstdio>\n#include <tbb/tbb.h>\n" + text,
                                 *options, compiler=compiler)
    done = run(BIN / "tickrec-link", program, env=servers.env, code=2)
    assert all(name in done.stderr for name in named), done.stderr
    assert not program.with_suffix(".so").exists()
