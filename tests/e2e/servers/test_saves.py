"""A recorded server saves what it would save by itself."""


def test_sleeps_end_though_the_main_loop_never_waits(servers):
    servers.expect_as_plain(servers.build_text("late.cpp", """
        #include <tickrec/server.h>
        #include <atomic>
        #include <cstdio>
        #include <thread>
        using namespace std::chrono;
        std::atomic<int> saves;
        int main() {
          std::thread([] {
            for (; saves < 3; ++saves) std::this_thread::sleep_for(50ms);
          }).detach();
          const auto end = steady_clock::now() + 60s;
          while (saves < 3 && steady_clock::now() < end) tickrec_end_step();
          std::printf("%d\\n", saves.load());
        }"""))


def test_exit_destroys_thread_locals_before_globals(servers):
    servers.expect_as_plain(servers.build_text("ends.cpp", """
        #include <cstdio>
        struct Save {
          const char* name;
          ~Save() { std::puts(name); }
        } global{"global"};
        int main() { thread_local Save own{"own"}; }"""))


def test_so_does_exit_in_a_signals_handler(servers):
    servers.expect_as_plain(servers.build_text("stopped.cpp", """
        #include <unistd.h>
        #include <csignal>
        #include <cstdio>
        #include <cstdlib>
        struct Save {
          bool is_alive = true;
          ~Save() { std::puts("saved"), (volatile bool&)is_alive = false, usleep(100000); }
        };
        int main() {
          thread_local Save own;
          std::signal(SIGALRM, [](int) { std::exit(0); });
          for (alarm(1); own.is_alive;) usleep(1000);
          std::puts("it ran on");
        }"""))


def test_quick_exit_runs_its_own_handlers(servers):
    servers.expect_as_plain(servers.build_text("quick.cpp", """
        #include <cstdio>
        #include <cstdlib>
        int main() {
          std::atexit([] { std::puts("slow"); });
          std::at_quick_exit([] { std::puts("saved"), std::fflush(stdout); });
          std::quick_exit(0);
        }"""))
