#include "recorder/directory/path_check.hpp"

#include "protocol/recorder.pb.h"
#include "protocol/rpc.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kPeriod = 20s;
constexpr os::Duration kTimeout = 3s;
// Fewer could be congestion, or a peer that stalled just then.
constexpr unsigned kLossesInARow = 3;
constexpr size_t kPaddingBytes = 10'000;  // More than a jumbo frame holds.

}  // namespace

PathCheck::PathCheck(os::Host& host, Follower follower)
    : host_(host), follower_(std::move(follower)), tasks_(host.loop) {
  tasks_.spawn(keep_checking());
}

os::Task<> PathCheck::keep_checking() {
  for (;;) {
    co_await os::sleep(host_.loop, kPeriod);
    const std::optional<os::Address> to = follower_();
    bool is_lossy = to.has_value();
    for (unsigned losses = 0; is_lossy && losses < kLossesInARow; ++losses)
      is_lossy = co_await loses_only_large(*to);
    lossy_ = is_lossy ? *to : os::Address();
  }
}

// A lost packet blocks its connection, so the two take different lanes. No bulk waits on either.
os::Task<bool> PathCheck::loses_only_large(os::Address to) {
  protocol::Ping ping;
  ping.mutable_padding()->resize(kPaddingBytes);
  const auto large =
      co_await os::attempt(protocol::call(host_, to, ping, kTimeout, os::Lane::kUpkeep));
  if (large) co_return false;
  ping.clear_padding();
  const auto small = co_await os::attempt(protocol::call(host_, to, ping, kTimeout));
  co_return static_cast<bool>(small);
}

}  // namespace tickrec::recorder
