"""Signals, their masks and their handlers behave in a recorded server as they do on Linux."""
import signal

import pytest

from harness import wait_until

HEAD = """
    #include <errno.h>
    #include <poll.h>
    #include <pthread.h>
    #include <signal.h>
    #include <stdio.h>
    #include <sys/epoll.h>
    #include <sys/select.h>
    #include <sys/signalfd.h>
    #include <unistd.h>
    volatile int handled;
    sigset_t term, none;
    void count(int) { handled = handled + 1; }
    void set_up() {
      setvbuf(stdout, nullptr, _IOLBF, 0);
      sigaddset(&term, SIGTERM);
      struct sigaction action{};
      action.sa_handler = count;
      for (int number : {SIGTERM, SIGQUIT, SIGALRM, SIGPWR, SIGRTMIN + 1})
        sigaction(number, &action, nullptr);
    }
"""


def build(servers, text):
    return servers.build_text("server.cpp", "#include <initializer_list>\n" + HEAD + text)


def test_a_blocked_signal_waits_for_the_call_that_lets_it_in(servers):
    servers.expect_as_plain(build(servers, """
        void* send(void*) { return kill(getpid(), SIGTERM), nullptr; }
        void take(const char* name, auto wait) {
          pthread_t sender;
          pthread_create(&sender, nullptr, send, nullptr);
          pthread_join(sender, nullptr);
          usleep(1000);
          const int before = handled, result = wait();
          printf("%s: %d, then %d with %d\\n", name, before, handled, result < 0 ? -errno : result);
        }
        int main() {
          set_up();
          sigprocmask(SIG_BLOCK, &term, nullptr);
          const timespec second{1};
          epoll_event event;
          signalfd_siginfo details;
          take("ppoll", [&] { return ppoll(nullptr, 0, &second, &none); });
          take("pselect", [&] { return pselect(0, nullptr, nullptr, nullptr, &second, &none); });
          take("epoll", [&] { return epoll_pwait(epoll_create1(0), &event, 1, 1000, &none); });
          take("sigtimedwait", [&] { return sigtimedwait(&term, nullptr, &second); });
          take("signalfd", [&] {
            return read(signalfd(-1, &term, SFD_NONBLOCK), &details, sizeof details);
          });
          take("unblocking", [&] { return sigprocmask(SIG_UNBLOCK, &term, nullptr); });
        }"""))


def test_a_signal_ends_the_wait_of_the_thread_that_it_is_sent_to(servers):
    servers.expect_as_plain(build(servers, """
        void* work(void*) {
          const timespec limit{5};
          const int result = ppoll(nullptr, 0, &limit, &none);
          return printf("%d %d %d\\n", result, errno, handled), nullptr;
        }
        int main() {
          set_up();
          sigprocmask(SIG_BLOCK, &term, nullptr);
          pthread_t worker;
          pthread_create(&worker, nullptr, work, nullptr);
          usleep(1000);
          pthread_kill(worker, SIGTERM);
          pthread_join(worker, nullptr);
        }"""))


@pytest.mark.parametrize("signals", [
    [signal.SIGTERM] * 4, [signal.SIGQUIT, signal.SIGALRM, signal.SIGPWR, signal.SIGRTMIN + 1]],
    ids=["repeated", "unusual"])
def test_the_server_itself_decides_what_a_signal_does(servers, signals):
    server = servers.start_recording(build(servers, """
        int main() {
          set_up();
          for (int told = -1; told < 4; usleep(1000)) {
            if (told < handled) printf("has had %d\\n", ++told);
          }
        }"""))
    for count, number in enumerate(signals):
        wait_until(lambda: f"has had {count}" in server.output.read_text()
                   or server.process.poll() is not None, "it has taken the last")
        server.signal(number)
    assert server.wait() == 0 and "has had 4" in server.output.read_text()


def test_a_long_jump_puts_the_mask_back(servers):
    servers.expect_as_plain(build(servers, """
        #include <setjmp.h>
        sigjmp_buf start;
        int main() {
          set_up();
          if (sigsetjmp(start, 1) == 0) {
            sigprocmask(SIG_BLOCK, &term, nullptr);
            raise(SIGTERM);
            siglongjmp(start, 1);
          }
          usleep(200000);
          printf("%d\\n", handled);
        }"""))
