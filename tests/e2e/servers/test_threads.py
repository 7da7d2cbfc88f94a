"""A recorded server's threads, against the real libc and kernel."""
import json
import signal

import pytest

from harness import wait_until
from servers import PROGRAMS

CASES = """lifetimes cancels mutexes shared_locks conditions semaphores futexes once own_state
    properties sleeps spins long_work outside_jobs busy_libraries""".split()


@pytest.mark.parametrize("compiler, level", [("g++", "-O2"), ("g++", "-O0"), ("clang++-19", "-O2")])
def test_threads_do_what_libcs_do(servers, compiler, level):
    program = servers.build("thread_calls.cpp", level, compiler=compiler)
    for case in CASES:
        assert servers.expect_as_plain(program, case).stdout.endswith("done 7\n"), case
    report = servers.json("doctor", "--allow", "exit", "--steps", 15, "--", program, "spins",
                          code=None)
    assert [finding for finding in report["findings"] if finding["fault"]] == []


@pytest.mark.parametrize("compiler", ["gcc", "clang-19"])
def test_so_do_those_of_c(servers, compiler):
    program = servers.build("thread_calls.c", compiler=compiler)
    assert servers.expect_as_plain(program).stdout.endswith("done 7\n")


def test_a_deadlock_is_a_hang_mark_that_names_its_threads(servers, cluster):
    room = cluster.spawn("tickrec", "record", "--", servers.build("mishaps.cpp"), "deadlock")
    assert room.process.wait(120) != 0
    [listed] = wait_until(lambda: cluster.json("marks")["marks"], "the hang is marked")
    assert listed["origin"] == "hang"
    named = ('thread 2 "buyer" waits in pthread_mutex_lock for thread 3 "seller"; '
             'thread 3 "seller" waits in pthread_mutex_lock for thread 2 "buyer"')
    assert named in cluster.tickrec("show", listed["id"]).stdout
    assert named in cluster.tickrec("rerun", listed["id"]).stdout


def test_what_threads_cannot_do_is_named(servers):
    program = servers.build("mishaps.cpp")
    for case, text in {"lost_signal": 'deadlocked: thread 1 "main" waits in pthread_cond_wait',
                       "robust_mutex": "pthread_mutexattr_setrobust",
                       "raw_call": "syscall 99",
                       "priority_futex": "futex operation 6"}.items():
        done = servers.tickrec("record", "--off", "--", program, case, code=None, input="")
        assert done.returncode != 0 and text in done.stderr
    crowded = servers.record(program, "too_many")
    assert crowded.stdout == "256 threads\n"
    servers.expect_exact(crowded.file)


def test_a_thread_that_overflows_its_stack_leaves_a_crash_mark(servers, cluster):
    room = cluster.spawn("tickrec", "record", "--", servers.build("mishaps.cpp"), "overflow")
    assert room.process.wait(120) == -signal.SIGSEGV
    [listed] = wait_until(lambda: cluster.json("marks")["marks"], "the crash is marked")
    assert "recurse" in cluster.tickrec("show", listed["id"]).stdout
    assert "signal 11" in cluster.tickrec("rerun", listed["id"]).stdout


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_endless_work_gets_a_share_of_every_step(servers, compiler):
    stats = servers.folder / "stats.json"
    program = servers.build("quarry.cpp", compiler=compiler)
    done = servers.record(program, flags=["--stats", stats])
    figures = json.loads(stats.read_text())
    assert int(done.stdout) == 45 and figures["steps"] <= 47
    assert figures["interruptions"] == 1 and figures["steps_with_work_left"] > 0
    assert figures["unhashed_steps"] == 0
    assert 0 < figures["background_percent"] < figures["core_percent"]
    servers.expect_exact(done.file)
    # It restores the world four times, each with that thread interrupted.
    report = servers.json("doctor", program, "--steps", 30)
    [costs] = [finding for finding in report["findings"] if finding["kind"] == "costs"]
    assert report["safe"] and "threads: 2" in costs["places"]


def test_nor_does_work_with_short_breaks_make_a_step_long(servers):
    stats = servers.folder / "stats.json"
    done = servers.record(servers.build("quarry.cpp"), "breaks", flags=["--stats", stats])
    figures = json.loads(stats.read_text())
    assert figures["steps"] <= 47 and figures["interruptions"] > figures["steps"] / 2
    servers.expect_exact(done.file)


def test_work_that_is_only_interrupted_elsewhere_is_not_said_to_differ(servers):
    source = (PROGRAMS / "quarry.cpp").read_text()
    done = servers.record(servers.build_text("recorded/quarry.cpp", source))
    inlined = servers.build_text("patched/quarry.cpp",
                                 source.replace("noinline]] uint64_t chip",
                                                "always_inline]] inline uint64_t chip"))
    report = servers.json("rerun", done.file, "--build", inlined, code=None)
    assert report["verdict"] == "inconclusive"
    assert "thread 2 was interrupted at another point" in report["reason"]


SENTRY = """
#include <semaphore.h>
#include <unistd.h>
#include <thread>
sem_t doors[2];
long total;
[[gnu::noipa]] sem_t* choose() { return &doors[0]; }
[[gnu::noipa]] long bonus() { return 10; }
struct Order { long size[3]; };
[[gnu::noipa]] Order order() { return {3}; }
[[gnu::noipa]] void fill(unsigned, const Order& one) { total = one.size[0]; }
int ends[2];
[[gnu::noipa]] void post() { write(ends[1], "halt", 4); }
// One long sleep could end in a single step, if the room stalled and then skipped time.
[[gnu::noipa]] void nap(int steps) { while (steps-- > 0) usleep(34'000); }
int main() {
  pipe(ends);
  std::thread([] { nap(6), post(); }).detach();
  std::thread([] { nap(6), sem_wait(choose()); }).detach();
  std::thread([] { nap(6), total = bonus() + sleep(100); }).detach();
  std::thread([] { nap(6), fill(sleep(100), order()); }).detach();
  nap(15);
}
"""


@pytest.mark.parametrize("old, new, place", [("doors[0];", "doors[1];", "(thread 3)"),
                                             ("return 10", "return 11", "(thread 4)"),
                                             ("{3}", "{4}", "(thread 5)"),
                                             ('"halt"', '"pass"', "descriptor_table")])
def test_state_that_has_no_name_in_the_server_is_not_equivalent(servers, old, new, place):
    done = servers.record(servers.build_text("recorded/sentry.cpp", SENTRY, "-O2"))
    patched = servers.build_text("patched/sentry.cpp", SENTRY.replace(old, new), "-O2")
    report = servers.json("rerun", done.file, "--build", patched, "--from", 2, code=None)
    assert report["method"] == "graft" and report["verdict"] in ("inconclusive", "differs")
    assert place in str([report["reason"], report["first_difference"]])


HERALD = """
#include <unistd.h>
struct News { long words[40]; };
[[gnu::noipa]] void work() { for (volatile long litter[90]; volatile long& one : litter) one = 1; }
[[gnu::noipa]] News listen() { return {}; }
[[gnu::noipa]] long rest() { return usleep(50'000), listen().words[20]; }
int main() { for (int round = 0; round < 6; ++round) work(), rest(); }
"""


def test_the_room_for_a_later_calls_result_is_no_state(servers):
    done = servers.record(servers.build_text("recorded/herald.cpp", HERALD, "-O2"))
    patched = servers.build_text("patched/herald.cpp", HERALD.replace("one = 1", "one = 2"), "-O2")
    assert servers.json("rerun", done.file, "--build", patched)["verdict"] == "equivalent"


SLEEPER = """
#include <tickrec/server.h>
#include <unistd.h>
#include <cstdio>
#include <thread>
[[gnu::noipa]] void work() { for (volatile long mess[900]; volatile long& one : mess) one = 1; }
[[gnu::noipa]] void rest() {
  std::this_thread::sleep_for(std::chrono::hours(1));
  char complaint[2000];
  snprintf(complaint, sizeof complaint, "%d overslept", getpid()), puts(complaint);
}
int main() {
  tickrec_end_step();
  std::thread([] { work(), rest(); }).detach();
  tickrec_end_step(), tickrec_end_step();
}
"""


def test_nor_is_what_lies_past_an_object_of_a_thread_that_never_wakes(servers):
    done = servers.record(servers.build_text("recorded/sleeper.cpp", SLEEPER, "-O2"))
    patched = servers.build_text("patched/sleeper.cpp", SLEEPER.replace("one = 1", "one = 2"),
                                 "-O2")
    assert servers.json("rerun", done.file, "--build", patched)["verdict"] == "equivalent"


SMITH = r"""
#include <stdio.h>
#include <unistd.h>
asm(".text; .type weigh, @function; weigh: lea weights(%rip), %rax; mov (%rax), %rax;"
    "add weights + 8(%rip), %rax; ret; .size weigh, . - weigh;"
    ".balign 64; .type weights, @object; weights: .quad 0x428a2f9806060001, 0x71374491b5c0fbcf");
long weigh(void), weight, first = 1;
__attribute__((noipa)) void set_up(void) { first = 2; }
__attribute__((noipa)) void complain(void) { puts("never"); }
int main(void) {
  set_up();
  for (int round = 0; round < 6; ++round, usleep(50000)) weight = weigh() + round;
  if (weight == 0) complain();
}
"""


def test_a_graft_keeps_a_table_among_the_code_and_names_other_set_up(servers):
    done = servers.record(servers.build_text("recorded/smith.c", SMITH))
    assert "no write marks" not in done.stderr
    harmless = servers.build_text("a/smith.c", SMITH.replace('"never");', '"never"), sleep(1);'))
    report = servers.json("rerun", done.file, "--build", harmless, code=None)
    assert (report["verdict"], report["method"]) == ("identical", "graft")
    other = servers.build_text("b/smith.c", SMITH.replace("first = 2", "first = 3"))
    report = servers.json("rerun", done.file, "--build", other, code=None)
    assert "first is 2 in the original and 3 in the patch" in str(report["obstacles"])


KEEPER = """
#include <tickrec/server.h>
#include <vector>
struct Engine {
  virtual bool frame() = 0;
  [[gnu::noipa]] void run() { while (frame()) tickrec_end_step(); }
};
struct Game : Engine {
  bool frame() override { return health -= 11, --left > 0; }
  int left = 12, health = 1000;
};
int players = 8;
[[gnu::noipa]] void hurt(int* health) { health[5] -= 12; }
int main(int count, char**) { %s }
"""


@pytest.mark.parametrize("body, old, new", [
    ("Game().run();", "-= 11", "-= 21"),
    ("int health[players]; for (int& one : health) one = 1000;"
     "for (int i = 0; i < 12; ++i) hurt(health), tickrec_end_step();", "-= 12", "-= 22"),
    ("std::vector<long> all(8); for (int i = 0; i < 12; ++i) all[i % 8] += 100, tickrec_end_step();"
     "return all[count] == 1;", "+= 100", "+= 200")], ids=["temporary", "array", "vector"])
def test_what_a_loop_keeps_on_its_stack_is_state(servers, body, old, new):
    source = KEEPER % body
    done = servers.record(servers.build_text("recorded/keeper.cpp", source, "-O2"))
    patched = servers.build_text("patched/keeper.cpp", source.replace(old, new), "-O2")
    report = servers.json("rerun", done.file, "--build", patched, "--to", 9, code=None)
    assert report["verdict"] in ("inconclusive", "differs")


POISONER = """
#include <thread>
#include <tickrec/server.h>
#include <unistd.h>
extern const int kPoison;
int frame, health = 1000, bites;
void poison() {
  int dose = kPoison;
  asm volatile("" : "+r"(dose));  // As a compiler may, by itself.
  for (;; usleep(20000)) health -= bites * dose, bites = 0;
}
[[gnu::noipa]] void play() { if (++frame == 2) std::thread(poison).detach(); bites += frame == 14; }
int main() { while (frame < 20) play(), usleep(30000), tickrec_end_step(); }
"""


def test_a_waiting_thread_does_not_keep_an_old_constant(servers, tmp_path):
    def build(name, dose):
        (tmp_path / "tuning.cpp").write_text(f"extern const int kPoison = {dose};")
        return servers.build_text(f"{name}/poisoner.cpp", POISONER, "-O2", tmp_path / "tuning.cpp")

    done, patched = servers.record(build("recorded", 5)), build("patched", 50)
    report = servers.json("rerun", done.file, "--build", patched, "--from", 10, code=None)
    assert report["verdict"] in ("differs", "inconclusive") and "waits inside" in str(report)


READER = """#include <fcntl.h>
#include <stdio.h>
#include <tickrec/server.h>
#include <unistd.h>
int first, second;
int main() {
  tickrec_end_step(), tickrec_end_step();
  read(open(__FILE__, O_RDONLY), &first, 4);
  fread(&second, 4, 1, fopen(__FILE__, "r"));
  for (int i = 0; i < 3; ++i) tickrec_end_step();
}
"""


def test_blame_names_the_line_that_read_a_value(servers, tmp_path):
    (tmp_path / "data").write_text("abcd")
    source = READER.replace("__FILE__", f'"{tmp_path}/data"')
    done = servers.record(servers.build_text("reader.cpp", source, "-O0", "-w"))
    for path, line in ("first", 8), ("second", 9):
        at = servers.json("blame", done.file, path, "--to", 4)["writes"][0]["at"]
        assert at and at["file"].endswith("reader.cpp") and at["line"] == line


CROWD = """
#include <tickrec/server.h>
#include <unistd.h>
#include <cstdlib>
#include <thread>
#include <vector>
unsigned long sums[4];
[[gnu::HOW]] inline void mix(unsigned long& sum) { sum = (sum ^ sum >> 7) * 0x9e3779b9 + 1; }
int main(int, char** arguments) {
  const long rounds = atol(arguments[1]);
  for (;; tickrec_end_step()) {
    std::vector<std::jthread> crew;
    for (unsigned long& sum : sums) {
      crew.emplace_back([&sum, rounds] {
        for (long round = 0; round < rounds; ++round) mix(sum);
      });
    }
  }
}"""


@pytest.mark.parametrize("mix", ["always_inline", "noipa"], ids=["whole", "interrupted"])
def test_the_doctor_fails_a_server_whose_work_does_not_fit_its_step(servers, mix):
    """No processor does 120 million of those rounds in 33 ms, nor needs that for 4,000."""
    program = servers.build_text("crowd.cpp", CROWD, f"-DHOW={mix}")

    def examine(rounds, *flags):
        return servers.json("doctor", "--steps", 6, *flags, "--", program, rounds, code=None)

    assert examine(1000)["verdict"] == "safe"
    slow = examine(30_000_000)
    assert [finding["kind"] for finding in slow["findings"] if finding["fault"]] == ["too_slow"]
    assert examine(30_000_000, "--allow", "too_slow")["verdict"] == "allowed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_and_one_that_does_not_say_where_its_frames_end(servers):
    source = CROWD.replace("tickrec_end_step()", "usleep(1000)").replace("sums[4]", "sums[1]")
    program = servers.build_text("crowd.cpp", source, "-DHOW=noipa")
    report = servers.json("doctor", "--steps", 12, "--", program, 120_000_000, code=None)
    assert report["verdict"] == "unsafe"
