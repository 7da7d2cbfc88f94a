#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "os/allowance.hpp"
#include "os/host.hpp"
#include "os/scope.hpp"

// What a caller does about a peer that fails or is slow, so that overload ends when its cause does
// (rule 18). The server's half is in rpc.hpp, and journal/overload.md has the reasons.
namespace tickrec::protocol {

// The pauses between attempts. Each is up to twice the last, and is drawn from the upper half of
// its range, so that callers who failed together do not come back together.
class Backoff {
 public:
  Backoff(os::Duration first, os::Duration longest) : first_(first), longest_(longest) {}

  os::Duration next(os::Random& random) {
    latest_ = std::min(std::max(first_, 2 * latest_), longest_);
    return latest_ - random.up_to(latest_ / 2);
  }
  os::Signal::Wait wait(os::Host& host) { return os::sleep(host.loop, next(host.random)); }
  void reset() { latest_ = {}; }

 private:
  os::Duration first_;
  os::Duration longest_;
  os::Duration latest_{};
};

// Limits the calls that one process adds because a peer is slow. When all peers are slow, every
// such call makes them slower.
class RetryBudget {
 public:
  bool take(os::Time now) {
    if (allowance_.ready_at() > now) return false;
    allowance_.spend(now, 1);
    return true;
  }

 private:
  // Enough for a command or a room to get round a few frozen peers at once.
  os::Allowance allowance_{/*per_second=*/2, /*burst=*/20};
};

// Asks peers 0 to `peers` - 1 in turn until one answers, and returns its number and its answer. The
// next is brought in when one fails with kUnavailable, or after `patience` if the budget allows.
// Any other Error is an answer. If none answers, the outcome is the last failure.
template <typename T>
os::Task<typename os::Group<size_t, T>::Finished> ask_any(os::Loop& loop, size_t peers,
                                                          std::function<os::Task<T>(size_t)> ask,
                                                          os::Duration patience,
                                                          RetryBudget& budget) {
  TICKREC_ASSERT(peers > 0);
  os::Group<size_t, T> calls(loop);
  size_t asked = 0;
  for (bool ask_next = true;;) {
    if (ask_next && asked < peers) {
      calls.add(asked, ask(asked));
      ++asked;
    }
    auto finished = co_await calls.next(asked < peers ? loop.now() + patience : os::kNever);
    ask_next = finished || budget.take(loop.now());
    if (!finished) continue;
    const auto& outcome = finished->outcome;
    const bool answered = outcome || outcome.error().cause() != Cause::kUnavailable;
    if (answered || (asked == peers && calls.pending() == 0)) co_return std::move(*finished);
  }
}

}  // namespace tickrec::protocol
