#include "uplink/session_priority.hpp"

#include "base/priority.hpp"
#include "protocol/remaking/youth.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// An uplink that is waited for then comes before all background work, and still after steps.
constexpr int kRaise = 6;
constexpr os::Duration kLagOfStarving = 150ms;
// The raise itself ends the lag.
constexpr os::Duration kStarvingMemory = 10s;
// A heavy room's uplink needs 3% between its checkpoints.
constexpr double kPartOfCore = 0.04;
constexpr double kSecondsAtOnce = 0.04;

}  // namespace

SessionPriority::System SessionPriority::of_this_process() {
  return {[](bool is_raised) { return raise_session(is_raised ? kRaise : 0); }, own_cpu_time};
}

SessionPriority::SessionPriority(os::Loop& loop, System system)
    : loop_(loop), system_(std::move(system)), cpu_seconds_(kPartOfCore, kSecondsAtOnce) {}

void SessionPriority::set(bool is_awaited) {
  const os::Time now = loop_.now();
  if (const std::optional<os::Duration> from = std::exchange(charged_from_, std::nullopt))
    cpu_seconds_.spend(now, std::chrono::duration<double>(system_.cpu_time() - *from).count());
  // Young rooms come in crowds, with first bases. Raised together, they would starve recorders.
  if (now >= began_ + protocol::kYouth && loop_.lag() >= kLagOfStarving)
    starved_until_ = now + kStarvingMemory;
  const bool is_starved = now < starved_until_ && cpu_seconds_.ready_at() <= now;
  const bool wanted = is_awaited || is_starved;
  if (is_raised_ != wanted && system_.set(wanted)) is_raised_ = wanted;
  if (is_raised_ == true && !is_awaited) charged_from_ = system_.cpu_time();
}

}  // namespace tickrec::uplink
