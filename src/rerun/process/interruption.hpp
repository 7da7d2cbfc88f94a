#pragma once

#include <sys/types.h>

#include <csignal>

#include "base/error.hpp"
#include "base/process.hpp"
#include "os/loop.hpp"

// Tells what befalls a game's process from what the game does, so that only that is a verdict.
namespace tickrec::rerun {

// The process was killed or held up from outside, or the machine could not give it what it needs.
class Interrupted : public Error {
 public:
  // `how` completes "the game's process ...".
  explicit Interrupted(std::string_view how)
      : Error(Cause::kUnavailable,
              fmt::format("the game's process {}. That says nothing of the game; try again", how)) {
  }
};

// Starts `rerun` again if it throws Interrupted, but not for ever.
auto despite_interruptions(const auto& rerun) {
  constexpr int kTries = 3;  // A machine that is short of memory would kill every one.
  for (int tries = 1;; ++tries) {
    try {
      return rerun();
    } catch (const Interrupted&) {
      if (tries == kTries) throw;
    }
  }
}

// For the game's process. From here on, a signal that another process sends it ends it in a way
// that is_from_outside(), and one that it sends itself does not. `last_words` is called before a
// fault of its own ends it.
void sort_signals_by_sender(void (*last_words)());
// The same, for a handler that has no use for the signal. It takes effect when that returns.
void end_by(int signal, const siginfo_t& info, const void* context);
// Ends the game's process for a signal of its own that would pass for another's.
[[noreturn]] void exit_for_own_signal(int signal);
bool is_from_outside(const ProcessEnd& end);

// Counts the time that a process has had, while it is waited for.
class OwnTime {
 public:
  // It may be held up for `longest_hold` on end, and for any time by whoever reads its `output`.
  OwnTime(pid_t pid, os::Duration longest_hold, int output)
      : pid_(pid), longest_hold_(longest_hold), output_(output) {}

  // The part of the last `waited` in which it ran or chose to sleep. The rest it was paused, or
  // waiting for a core or a disk. Throws Interrupted if that has gone on too long.
  os::Duration of(os::Duration waited);

 private:
  const pid_t pid_;
  const os::Duration longest_hold_;
  const int output_;                  // Or -1.
  std::optional<os::Duration> used_;  // Processor time, at the last look.
  os::Duration held_{};
};

}  // namespace tickrec::rerun
