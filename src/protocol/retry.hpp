#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "os/budget.hpp"
#include "os/detector.hpp"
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

// Rule 39: only the first caller hedges.
enum class Hedging : uint8_t {
  kIfSlow,  // A person waits, and this process is the first to ask.
  kNever,   // For background work, and for a server that asks on behalf of its caller.
};

// The places in `peers`, from `first` round to the one before it, but with the silent ones last.
std::vector<size_t> silent_last(const os::Detector& detector, const std::vector<os::Address>& peers,
                                size_t first = 0);

// Asks `peers` in turn until one answers, and returns its place and its answer. It begins at
// `first`, and leaves silent ones to the end. The next is brought in when one fails with
// kUnavailable, or as a hedge after about `patience`. Any other Error is an answer. If none
// answers, the outcome is the last failure.
template <typename T>
os::Task<typename os::Group<size_t, T>::Finished> ask_any(os::Host& host,
                                                          std::vector<os::Address> peers,
                                                          std::function<os::Task<T>(size_t)> ask,
                                                          os::Duration patience, Hedging hedging,
                                                          size_t first = 0) {
  TICKREC_ASSERT(!peers.empty());
  const std::vector<size_t> order = silent_last(host.detector, peers, first);
  os::Group<size_t, T> calls(host.loop);
  size_t asked = 0;
  for (bool ask_next = true;;) {
    if (ask_next && asked < order.size()) {
      calls.add(order[asked], ask(order[asked]));
      ++asked;
    }
    os::Time hedge_at = os::kNever;
    if (asked < order.size() && hedging == Hedging::kIfSlow)
      hedge_at = host.loop.now() + host.detector.patience(peers[order[asked - 1]], patience);
    auto finished = co_await calls.next(hedge_at);
    ask_next = finished || host.budget.take_hedge();
    if (!finished) continue;
    const auto& outcome = finished->outcome;
    const bool answered = outcome || outcome.error().cause() != Cause::kUnavailable;
    if (answered || (asked == order.size() && calls.pending() == 0)) co_return std::move(*finished);
  }
}

}  // namespace tickrec::protocol
