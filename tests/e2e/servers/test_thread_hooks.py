"""The hooks that switch a server's threads keep its registers, and let each thread run."""
import os
from pathlib import Path

import pytest

from harness import wait_until
from servers import session_in

HEAD = """
    #include <tickrec/background.h>
    #include <tickrec/server.h>
    #include <sys/file.h>
    #include <unistd.h>
    #include <atomic>
    #include <cstdio>
    #include <mutex>
    #include <thread>
    std::atomic<bool> ready;
"""
NEEDS_AVX = pytest.mark.skipif("avx2" not in Path("/proc/cpuinfo").read_text(), reason="no AVX2")
NEEDS_AVX512 = pytest.mark.skipif("avx512vl" not in Path("/proc/cpuinfo").read_text(),
                                  reason="no AVX-512")
KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def expect_as_plain(servers, text, *options):
    return servers.expect_as_plain(servers.build_text("server.cpp", HEAD + text, *options))


def test_a_call_keeps_the_registers_that_its_function_leaves_alone(servers):
    sums = range(12)
    expect_as_plain(servers, f"""
        #pragma GCC optimize("O3")
        [[gnu::noinline]] static unsigned long mix(unsigned long x) {{ return x * 31 + 7; }}
        volatile int rounds = 100000;
        int main() {{
          unsigned long {", ".join(f"s{n} = {n}" for n in sums)};
          for (int left = rounds; left > 0; --left) {{
            {" ".join(f"s{n} += mix(s{(n + 1) % len(sums)});" for n in sums)}
          }}
          printf("%lu\\n", {" ^ ".join(f"s{n}" for n in sums)});
        }}""", "-O2")


@pytest.mark.parametrize("value, options", [
    ("long double", []),
    pytest.param("double __attribute__((vector_size(32)))", ["-mavx2"], marks=NEEDS_AVX)])
def test_threads_keep_their_numbers_while_they_spin(servers, value, options):
    expect_as_plain(servers, f"""
        typedef {value} Value;
        volatile bool go;
        volatile double seeds[] = {{2, 3}};
        Value results[2];
        void work(int which) {{
          Value value = Value{{}} + seeds[which];
          asm volatile("" : "+{"x" if options else "t"}"(value));
          while (!go) continue;
          results[which] = value * value;
        }}
        int main() {{
          std::thread one(work, 0), two(work, 1);
          usleep(200000), go = true;
          one.join(), two.join();
          for (const Value& result : results)
            printf("%g\\n", (double)result{"[3]" if options else ""});
        }}""", "-O2", *options)


@NEEDS_AVX512
@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_and_more_of_them_than_avx2_has_registers_for(servers, compiler):
    numbers = range(24)
    servers.expect_as_plain(servers.build_text("server.cpp", HEAD + f"""
        volatile bool go;
        volatile double seeds[] = {{2, 3}};
        double results[2];
        void work(int which) {{
          {" ".join(f"double v{n} = seeds[which];" for n in numbers)}
          while (!go) continue;
          results[which] = {" + ".join(f"v{n} * seeds[0]" for n in numbers)};
        }}
        int main() {{
          std::thread one(work, 0), two(work, 1);
          usleep(200000), go = true;
          one.join(), two.join();
          printf("%g %g\\n", results[0], results[1]);
        }}""", "-O2", "-mavx512vl", compiler=compiler))


@KNOWN_ISSUE
def test_the_thread_that_ends_steps_may_count_its_polls(servers):
    """It gives up after so many that any other thread would have run."""
    expect_as_plain(servers, """
        volatile bool is_asked, is_done;
        [[gnu::noipa]] bool has_answer() { return is_done; }
        int main() {
          tickrec_end_step();
          std::thread([] { while (!is_asked) usleep(1000); is_done = true; }).detach();
          is_asked = true;
          for (long tries = 0; !has_answer() && tries < 1000000000; ++tries) continue;
          puts(is_done ? "answered" : "gave up");
        }""")


@NEEDS_AVX
def test_a_background_thread_that_has_used_avx_is_interrupted(servers):
    expect_as_plain(servers, """
        typedef float Wide __attribute__((vector_size(32)));
        Wide heights;
        unsigned noise;
        [[gnu::noinline]] unsigned mix(unsigned x) { return x * 31 + 7; }
        int main() {
          std::thread planner([] {
            tickrec_work_in_background();
            for (heights += 1; !ready;) noise = mix(noise);
          });
          usleep(200000), ready = true;
          planner.join();
          puts("played");
        }""", "-mavx2")


@pytest.mark.parametrize("wait, option", [
    ("while (!ready) continue;", "-O0"), ("while (!ready) continue;", "-O2"),
    ("for (bool seen = false; !seen;) { std::lock_guard held(mutex); seen = ready; }", "-O2")])
def test_the_thread_that_ends_steps_may_poll(servers, wait, option):
    expect_as_plain(servers, f"""
        std::mutex mutex;
        int main() {{
          for (int frame = 0; frame < 3; ++frame) {{
            tickrec_end_step();
            ready = false;
            std::jthread worker([] {{ usleep(50000), ready = true; }});
            {wait}
          }}
          puts("played");
        }}""", option)


def test_a_loop_that_works_until_nothing_changes_splits_no_frame(servers):
    done = servers.record(servers.build_text("server.cpp", HEAD + """
        #include <chrono>
        int cells[300];
        volatile int cursor;
        [[gnu::noipa]] void advance() { __atomic_add_fetch(&cursor, 1, __ATOMIC_RELAXED); }
        [[gnu::noipa]] bool is_left() { return (cursor >> 20) == 0; }
        [[gnu::noinline]] void sort() {
          for (bool changed = true; changed;) {
            changed = false;
            for (int at = 1; at < 300; ++at) {
              if (cells[at - 1] > cells[at]) std::swap(cells[at - 1], cells[at]), changed = true;
            }
          }
        }
        int main() {
          tickrec_end_step();
          const auto start = std::chrono::steady_clock::now();
          for (int round = 0; round < 100; ++round) {
            for (int at = 0; at < 300; ++at) cells[at] = -at;
            sort();
          }
          for (cursor = 0; is_left();) advance();
          printf("%d\\n", std::chrono::steady_clock::now() == start);
        }""", "-O2"))
    assert done.stdout == "1\n"


def test_more_short_threads_may_start_than_can_be_alive(servers):
    expect_as_plain(servers, """
        std::atomic<int> done;
        int main() {
          for (int task = 0; task < 600; ++task) std::thread([] { ++done; }).detach();
          while (done < 600) usleep(1000);
          puts("done");
        }""")


@pytest.mark.parametrize("take, give", [
    ("flock(file, LOCK_EX)", "flock(file, LOCK_UN)"), ("flockfile(stdout)", "funlockfile(stdout)"),
    ("struct flock all{F_WRLCK}; fcntl(file, F_OFD_SETLKW, &all)", "close(file)")])
def test_a_lock_on_a_file_keeps_out_only_the_thread_that_wants_it(servers, take, give):
    expect_as_plain(servers, f"""
        void save() {{
          const int file = open("save", O_RDWR | O_CREAT, 0600);
          {take};
          printf("begins, "), usleep(50000), puts("ends");
          {give};
        }}
        int main() {{ std::jthread one(save), two(save); }}""")


def test_a_check_sees_whole_frames_and_all_their_packets(servers):
    done = servers.record(servers.build_text("server.cpp", HEAD + """
        long purse = 9, vault;
        int main() {
          for (int frame = 0; frame < 3; ++frame) {
            tickrec_end_step();
            --purse;
            tickrec_mark(1, "", "");  // A message.
            std::jthread([] { usleep(100000); }).join();
            ++vault;
          }
          tickrec_end_step();
        }"""))
    (servers.folder / "sum.lua").write_text("""
        local count = 0
        function check(world, step)
          count = count + #step.messages
          expect(world.purse + world.vault == 9 and count >= world.vault)
        end""")
    assert "the check passed" in servers.tickrec("rerun", done.file, "--check", "sum.lua").stdout


@pytest.mark.parametrize("reads", [
    "int in = open(path, O_RDWR); read(in, line, 5);",
    "int in = open(path, O_RDONLY); while (read(in, line + strlen(line), 1) == 1) {}",
    "pollfd in{open(path, O_RDWR), POLLIN}; if (poll(&in, 1, 0) == 0) { is_waiting = true; }"
    " else { _exit(9); } poll(&in, 1, -1); read(in.fd, line, 5);",
    'FILE* in = fopen(path, "r"); ungetc(getc(in), in); fgets(line, sizeof line, in);',
    'FILE* in = fopen(path, "r+"); getc(in), fscanf(in, "%*[ic]"), strcpy(line, "kic");'
    "fgets(line + 3, 9, in);",
    "int in = open(path, O_RDONLY); fcntl(in, F_SETFL, O_NONBLOCK);"
    "while (read(in, line, 5) < 0) usleep(10000);",
    "std::ifstream(path).read(line, 5);"],
    ids=["read", "to its end", "poll", "stdio", "after scanf", "not blocking", "ifstream"])
def test_a_thread_that_reads_a_named_pipe_stops_no_other(servers, reads):
    pipe = servers.folder / "console"
    os.mkfifo(pipe)
    first = "" if "poll" in reads else "is_waiting = true;"
    server = servers.start_recording(servers.build_text("server.cpp", HEAD + f"""
        #include <poll.h>
        #include <cstring>
        #include <fstream>
        char line[80];
        volatile bool is_waiting;
        int main(int, char** words) {{
          std::thread reader([path = words[1]] {{ {first} {reads} }});
          do usleep(100000); while (!is_waiting);
          puts("the others play on"), fflush(stdout);
          reader.join();
          return strcmp(line, "kick\\n") != 0;
        }}"""), pipe)
    wait_until(lambda: "play on" in server.output.read_text() or "hung" in server.log.read_text(),
               "it plays on, or has hung")
    assert "hung" not in server.log.read_text()
    pipe.write_text("kick\n")
    assert server.process.wait(120) == 0
    servers.expect_exact(session_in(server.folder))
