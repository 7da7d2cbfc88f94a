#include "recorder/directory/stream_limit.hpp"

#include <algorithm>

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// Well past the streams at which placers call a recorder busy.
constexpr double kFewestAdmitted = 32;
constexpr double kTimesTheUsual = 2;
// Placers stop before both of these, so a steady fleet has no crowd.
constexpr uint32_t kLeastCrowd = 24;
constexpr double kCrowdFactor = 1.25;
// A room with another recorder to try has left long before.
constexpr os::Duration kInsistence = 2s;
constexpr os::Duration kRefusalMemory = 20s;
constexpr size_t kMostRemembered = 4096;
constexpr os::Duration kUsualLife = 1s;

double limit_for(double usual) { return std::max(kFewestAdmitted, kTimesTheUsual * usual); }

}  // namespace

// In a small fleet every placer sees every load, and there may be no other recorder.
bool StreamLimit::may_be_reached() const {
  return count_streams_() >= kFewestAdmitted && !overlay_.is_small();
}

os::Task<> StreamLimit::admit(SessionId session) {
  const double usual = co_await placer_.sample_usual_streams();
  if (count_streams_() < limit_for(usual)) co_return;
  const os::Time now = loop_.now();
  std::erase_if(turned_away_, [&](const auto& old) { return now > old.second + kRefusalMemory; });
  if (turned_away_.size() >= kMostRemembered) turned_away_.erase(turned_away_.begin());
  if (now < turned_away_.try_emplace(session, now).first->second + kInsistence)
    protocol::fail_busy("other rooms");
}

double StreamLimit::usual() {
  if (loop_.now() > usual_at_ + kUsualLife) {
    usual_ = placer_.usual_streams();
    usual_at_ = loop_.now();
  }
  return usual_;
}

uint8_t StreamLimit::percent_used() {
  return static_cast<uint8_t>(std::min(100 * count_streams_() / limit_for(usual()), 100.0));
}

uint32_t StreamLimit::crowd() {
  // In a large fleet a lost recorder's rooms fill its neighbours to the limit, and may stay.
  const bool has_many =
      overlay_.is_small() ? streams() >= kLeastCrowd : streams() > kFewestAdmitted;
  return has_many && streams() > kCrowdFactor * usual() ? streams() : 0;
}

}  // namespace tickrec::recorder
