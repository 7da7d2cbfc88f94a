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
