#pragma once

#include <string>

#include "load/tally.hpp"
#include "load/workload.hpp"

// The Recovers gate compares commands before the first event with the same ones well after one.
namespace tickrec::load {

constexpr double kStartS = 10;  // While all rooms start together.
constexpr double kRecoveryS = 30;
constexpr double kAftermathS = 10;

// "before", "recovered", "gateways_paused", or "" for a time that is none of these.
std::string phase_at(const Workload& workload, double at_s);

// For the tables of where the time goes: "start", "events" from one until it has had kRecoveryS to
// pass, or "quiet".
std::string period_at(const Workload& workload, double at_s);

// A row of the presses' table: the last event that began at most kAftermathS before, or lasts
// still. Otherwise "quiet" with the group of rooms, or "".
std::string stretch_at(const Workload& workload, double at_s, size_t group);

// Adds to the spread "PHASE.NAME", if `at_s` is in a phase.
void sample_in_phase(Tally& tally, const Workload& workload, double at_s, const std::string& name,
                     double value);

}  // namespace tickrec::load
