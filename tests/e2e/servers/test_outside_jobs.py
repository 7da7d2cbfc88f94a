"""An outside job gives a re-run the bytes that it gave the room."""
import pytest

SERVER = """
#include <tickrec/background.h>
#include <unistd.h>
#include <xmmintrin.h>
#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <vector>
struct Waypoint { int node; double cost; };
int deepen() { volatile char frame[9000]; return frame[0] = 1, deepen() + frame[1]; }
void job(const void* input, size_t, void* result, size_t) {
  const int goal = *static_cast<const int*>(input);
  %s
}
Waypoint route[16];
int main() {
  _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
  for (int goal = 1; goal < 9; ++goal, usleep(40000))
    tickrec_run_outside(job, &goal, sizeof goal, route, sizeof route);
  std::printf("%%g\\n", route[0].cost);
}"""
JOBS = {
    "padding": """std::vector<Waypoint> path;
        for (int node = 0; node < 16; ++node) path.emplace_back(node, goal * 0.5 + node);
        std::copy(path.begin(), path.end(), static_cast<Waypoint*>(result));
        path.resize(300000);""",
    "float_mode": "static_cast<Waypoint*>(result)->cost = 1e-300 / (goal * 1e10);"}


@pytest.mark.parametrize("job", JOBS)
def test_its_result_has_nothing_of_the_process(servers, job):
    servers.expect_as_plain(servers.build_text("server.cpp", SERVER % JOBS[job], "-O2"))


@pytest.mark.parametrize("failure", ["*reinterpret_cast<volatile int*>(long{goal}) = 1;",
                                     "std::vector<int>().at(goal);",
                                     "deepen();", 'asm("int3");'],
                         ids=["fault", "exception", "overflow", "breakpoint"])
def test_its_crash_reruns(servers, failure):
    job = f"""for (volatile int left = 100000000; left > 0;) left = left - 1;
        if (goal == 3) {failure}"""
    done = servers.record(servers.build_text("server.cpp", SERVER % job), code=None)
    for flags in ([], ["--from", 0]):
        assert "crashed" in servers.tickrec("rerun", done.file, *flags).stdout


@pytest.mark.parametrize("call", ["std::exit", "std::quick_exit", "_exit"])
def test_it_may_end_the_server(servers, call):
    job = f"""for (volatile int left = 100000000; left > 0;) left = left - 1;
        if (goal == 3) {call}(7);"""
    done = servers.record(servers.build_text("server.cpp", SERVER % job), code=7)
    assert servers.json("rerun", done.file)["verdict"] == "identical"
