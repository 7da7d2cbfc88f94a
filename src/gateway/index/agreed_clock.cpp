#include "gateway/index/agreed_clock.hpp"

#include <algorithm>
#include <vector>

namespace tickrec::gateway {
namespace {

// As often as a recorder reports.
constexpr os::Duration kInterval = std::chrono::seconds(1);
// Reports are late, so a calendar that differs from them by less is probably the better one.
constexpr int64_t kLeastLagMs = 2000;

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

int64_t AgreedClock::close_unix_ms() {
  const os::Time now = clock_.now();
  if (lag_worked_out_ <= now - kInterval) {
    lag_worked_out_ = now;
    std::map<std::string_view, int64_t> by_machine;
    for (const auto& [id, recorder] : fleet_.all()) {
      if (const auto unix_ms = calendar_of(recorder, now))
        by_machine[recorder.info.machine()] = *unix_ms - clock_.unix_ms();
    }
    std::vector<int64_t> lags_ms;
    for (const auto& [machine, lag_ms] : by_machine) lags_ms.push_back(lag_ms);
    if (lags_ms.size() < kLeastCalendars) lags_ms.clear();
    if (lags_ms.size() % 2 == 0) lags_ms.push_back(0);
    std::ranges::sort(lags_ms);
    own_lag_ms_ = lags_ms[lags_ms.size() / 2];
  }
  return clock_.unix_ms() + (std::abs(own_lag_ms_) >= kLeastLagMs ? own_lag_ms_ : 0);
}

}  // namespace tickrec::gateway
