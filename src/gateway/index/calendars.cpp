#include "gateway/index/calendars.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "protocol/calendar_note.hpp"

namespace tickrec::gateway {
namespace {

using ByMachine = std::map<std::string_view, int64_t>;

bool is_note(const KnownFact& fact) { return fact.record.key() == protocol::kCalendarNoteKey; }

AgreedTime median_of(int64_t first_unix_ms, const ByMachine& others) {
  boost::container::small_vector<int64_t, 4> readings{first_unix_ms};
  for (const auto& [machine, unix_ms] : others) readings.push_back(unix_ms);
  std::ranges::sort(readings);
  return {readings[(readings.size() - 1) / 2], readings[readings.size() / 2]};
}

// How far at least half of the mark's holders are behind, or 0 if they are not.
int64_t holders_lag_ms(const Mark& mark, AgreedTime now) {
  const KnownHold* window = mark.window();
  if (window == nullptr) return 0;
  boost::container::small_vector<int64_t, 4> lags_ms;
  for (const Copy& copy : window->copies) {
    const int64_t unix_ms = copy.recorder->usage.unix_ms();
    if (copy.recorder->up() && unix_ms > 0) lags_ms.push_back(now.earliest_unix_ms - unix_ms);
  }
  std::ranges::sort(lags_ms);
  const int64_t lag_ms = lags_ms.empty() ? 0 : lags_ms[lags_ms.size() / 2];
  return lag_ms > protocol::kCalendarToleranceMs ? lag_ms : 0;
}

}  // namespace

std::optional<int64_t> calendar_of(const Recorder& recorder, os::Time now) {
  if (!recorder.up() || recorder.usage.unix_ms() == 0) return std::nullopt;
  return recorder.usage.unix_ms() + (now - recorder.last_up) / std::chrono::milliseconds(1);
}

std::map<std::string_view, int64_t> calendars_by_machine(const Fleet& fleet,
                                                         const os::Loop& clock) {
  const int64_t own_unix_ms = clock.unix_ms();
  const os::Time now = clock.now();
  ByMachine readings;
  for (const auto& [id, recorder] : fleet.all()) {
    const std::optional<int64_t> unix_ms = calendar_of(recorder, now);
    if (!unix_ms) continue;
    // A report is late by the time that it took to arrive.
    const bool agrees = std::abs(*unix_ms - own_unix_ms) <= protocol::kCalendarToleranceMs;
    readings[recorder.info.machine()] = agrees ? own_unix_ms : *unix_ms;
  }
  return readings;
}

AgreedTime agreed_now(const Fleet& fleet, const os::Loop& clock) {
  std::set<std::string_view> machines;
  for (const auto& [id, recorder] : fleet.all()) {
    if (!recorder.is_given_up()) machines.insert(recorder.info.machine());
  }
  const ByMachine by_machine = calendars_by_machine(fleet, clock);
  // The gateway may share a recorder's machine, so it has a say only if those are too few.
  if (by_machine.size() < kLeastCalendars) return median_of(clock.unix_ms(), by_machine);
  std::vector<int64_t> readings;
  for (const auto& [machine, unix_ms] : by_machine) readings.push_back(unix_ms);
  std::ranges::sort(readings);
  const size_t most = std::min(machines.size() / 2 + 1, readings.size());
  return {readings[readings.size() - most], readings[most - 1]};
}

AgreedTime agreed_making(const Mark& mark, AgreedTime now) {
  ByMachine readings;
  for (const KnownFact& fact : mark.facts) {
    if (is_note(fact) && fact.record.counter() != protocol::kDatedAgain)
      readings[fact.record.by()] = fact.record.unix_ms();
  }
  AgreedTime made = median_of(mark.info.made_unix_ms(), readings);
  // A time in the future is wrong, however many read it.
  if (made.earliest_unix_ms > now.latest_unix_ms + protocol::kCalendarToleranceMs) {
    made.earliest_unix_ms = mark.info.made_unix_ms();
    for (const auto& [machine, unix_ms] : readings)
      made.earliest_unix_ms = std::min(made.earliest_unix_ms, unix_ms);
  }
  // Any number of calendars may be slow together, and no mark may seem older than it is. Only a
  // reading that still lies in the future is known to be wrong.
  const auto allow_for = [&](int64_t unix_ms) {
    if (unix_ms <= now.latest_unix_ms + protocol::kCalendarToleranceMs)
      made.latest_unix_ms = std::max(made.latest_unix_ms, unix_ms);
  };
  allow_for(mark.info.made_unix_ms());
  // Holders that are as slow as the maker store no note.
  if (mark.info.made_unix_ms() > 0 && mark.info.made_unix_ms() < now.earliest_unix_ms)
    allow_for(std::min(mark.info.made_unix_ms() + holders_lag_ms(mark, now), now.latest_unix_ms));
  for (const KnownFact& fact : mark.facts) {
    if (is_note(fact)) allow_for(fact.record.unix_ms());
  }
  return made;
}

}  // namespace tickrec::gateway
