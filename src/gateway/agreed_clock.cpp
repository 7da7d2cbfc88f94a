#include "gateway/agreed_clock.hpp"

#include <set>

#include "protocol/calendar_note.hpp"

namespace tickrec::gateway {
namespace {

// As often as a recorder reports.
constexpr os::Duration kInterval = std::chrono::seconds(1);
// So that two outvote any one, even if the gateway shares a machine with a recorder.
constexpr size_t kLeastMachines = 3;

bool hears_enough_calendars(const Fleet& fleet, os::Time now) {
  std::set<std::string_view> machines;
  for (const auto& [id, recorder] : fleet.all()) {
    if (calendar_of(recorder, now)) machines.insert(recorder.info.machine());
    if (machines.size() == kLeastMachines) return true;
  }
  return false;
}

}  // namespace

int64_t AgreedClock::unix_ms() {
  const os::Time now = clock_.now();
  if (!agreed_unix_ms_ || now >= worked_out_ + kInterval) {
    agreed_unix_ms_.reset();
    if (!hears_enough_calendars(fleet_, now)) return 0;
    const AgreedTime agreed = agreed_now(fleet_, clock_);
    // Where the machines are split evenly, no server's own calendar is overruled.
    if (agreed.latest_unix_ms - agreed.earliest_unix_ms > protocol::kCalendarToleranceMs) return 0;
    agreed_unix_ms_ = agreed.latest_unix_ms;
    worked_out_ = now;
  }
  return *agreed_unix_ms_ + (now - worked_out_) / std::chrono::milliseconds(1);
}

}  // namespace tickrec::gateway
