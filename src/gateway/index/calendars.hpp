#pragma once

#include "gateway/index/mark.hpp"

// Marks are released by their age, so no one machine's calendar may decide it. Each time is the
// median of several machines' readings.
namespace tickrec::gateway {

// So that two outvote any one.
constexpr size_t kLeastCalendars = 3;

// The readings in the middle, which are the same one if there is an odd number.
struct AgreedTime {
  int64_t earliest_unix_ms;
  int64_t latest_unix_ms;
};

// What its calendar says by now. Nothing if it is silent, or too old to say.
std::optional<int64_t> calendar_of(const Recorder& recorder, os::Time now);
// One that agrees with this gateway's reads exactly as that does.
std::map<std::string_view, int64_t> calendars_by_machine(const Fleet& fleet, const os::Loop& clock);
// The bounds that most machines agree on, whatever the silent ones would say.
AgreedTime agreed_now(const Fleet& fleet, const os::Loop& clock);
// By the mark's maker, and each recorder that disagreed with it. The latest is the latest that can
// be true.
AgreedTime agreed_making(const Mark& mark, AgreedTime now);

}  // namespace tickrec::gateway
