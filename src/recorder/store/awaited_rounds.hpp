#pragma once

#include <optional>

#include "os/signal.hpp"

namespace tickrec::recorder {

// Lets holds that lack room wait for a task that makes room in rounds. Each names the level that it
// needs, and the lowest counts, so that several which wait for the same room do not add up.
class AwaitedRounds {
 public:
  explicit AwaitedRounds(os::Loop& loop) : loop_(loop), wanted_(loop), ended_(loop) {}

  // Whether a round that began after this call has ended by `deadline`.
  os::Task<bool> await(uint64_t level_bytes, os::Time deadline) {
    level_bytes_ = std::min(level_bytes_.value_or(UINT64_MAX), level_bytes);
    wanted_.notify();
    const uint64_t round = begun_ + 1;
    while (done_ < round && loop_.now() < deadline) co_await ended_.wait_until(deadline);
    co_return done_ >= round;
  }

  // Begins a round once a level is wanted, and gives that. At `deadline` it begins one anyway.
  os::Task<std::optional<uint64_t>> begin(os::Time deadline = os::kNever) {
    if (!level_bytes_) co_await wanted_.wait_until(deadline);
    ++begun_;
    co_return std::exchange(level_bytes_, {});
  }
  void end() {
    ++done_;
    ended_.notify();
  }

 private:
  os::Loop& loop_;
  std::optional<uint64_t> level_bytes_;
  uint64_t begun_ = 0;
  uint64_t done_ = 0;
  os::Signal wanted_;
  os::Signal ended_;
};

}  // namespace tickrec::recorder
