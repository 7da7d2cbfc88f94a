// Whether raise() returns is up to the server, which may ignore a signal or handle it. So a room
// logs that it did, and its re-run then leaves that signal out, unless the game itself handles it
// there.
#include <cerrno>
#include <csignal>
#include <cstdio>

#include "game/runtime/process.hpp"

REAL(raise);

namespace tickrec::ingame {

extern "C" int __wrap_raise(int signal) {
  if (!process.is_playing || !process.may_change_world || !is_in_call())
    return __real_raise(signal);
  take_turn();
  static int result;
  run_aside(
      [](int number) {
        char subject[32] = {};
        std::snprintf(subject, sizeof subject, "its signal %d", number);
        char returns = 0;
        ask_loader(Request::kRecallState, subject, number, &returns, 1);
        const int games_errno = errno;
        result = returns != 0 ? 0 : __real_raise(number);
        if (result != 0) return;
        errno = games_errno;
        returns = 1;
        ask_loader(Request::kLogState, subject, 0, &returns, 1);
      },
      signal);
  return result;
}

}  // namespace tickrec::ingame
