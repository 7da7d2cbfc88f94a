#include "gateway/agreed_clock.hpp"

#include <algorithm>
#include <vector>

namespace tickrec::gateway {
namespace {

// As often as a recorder reports.
constexpr os::Duration kInterval = std::chrono::seconds(1);

}  // namespace

int64_t AgreedClock::unix_ms() {
  const os::Time now = clock_.now();
  if (!agreed_unix_ms_ || now >= worked_out_ + kInterval) {
    agreed_unix_ms_.reset();
    std::vector<int64_t> readings;
    for (const auto& [machine, unix_ms] : calendars_by_machine(fleet_, clock_))
      readings.push_back(unix_ms);
    if (readings.size() < kLeastCalendars) return 0;
    // The gateway may share a recorder's machine, so its own calendar only breaks a tie.
    if (readings.size() % 2 == 0) readings.push_back(clock_.unix_ms());
    std::ranges::sort(readings);
    agreed_unix_ms_ = readings[readings.size() / 2];
    worked_out_ = now;
  }
  return *agreed_unix_ms_ + (now - worked_out_) / std::chrono::milliseconds(1);
}

}  // namespace tickrec::gateway
