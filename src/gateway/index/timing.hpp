#pragma once

#include <chrono>

#include "os/loop.hpp"
#include "protocol/copies.hpp"
#include "protocol/heartbeat.hpp"

// How long a gateway waits for things. None of it bears on safety: a wrong view of who is alive
// costs a spare copy or a late answer, never a mark.
namespace tickrec::gateway {

using namespace std::chrono_literals;
using protocol::kGrace;
using protocol::kLongSilence;
using protocol::kSettle;

// The times below are for this heartbeat. Those that wait for a report grow by as much as it slows.
using protocol::kHeartbeat;

// By now a new gateway has heard from all that can reach it, or at least of them.
constexpr auto kWarmUp = 1300ms;
// A gateway that has not run for this long has missed news. It looks at the time twice a second.
constexpr auto kPause = 1500ms;
// Without a report for this long, a recorder is silent.
constexpr auto kSilence = 3s;
// One that reports through a delegate gets this much longer, to be asked directly and to answer.
constexpr auto kLongestDoubt = 4s;
// In place of the grace, for recorders that fall silent in numbers. Those are seldom destroyed, and
// to copy all that they have would fill the rest. It leaves time for three copies within a minute.
constexpr auto kGraceInOutage = 36s;
// A new follow-up hold counts as short only when its maker has had its grace, and repair as long.
constexpr auto kLongestMaking = 2 * kGrace;
// Between two gateways' hearing of one new hold.
constexpr auto kLongestNewsLag = 5s;
// A recorder that is busy listing what it has gets this long, in place of the grace.
constexpr auto kLongestListing = 40s;
// A recorder that has been silent this long, and is no mark's last hope, is forgotten.
constexpr auto kForget = 1h;
// A session whose log has not grown on a recorder for this long is no longer streaming there.
constexpr auto kStreamIdle = 5s;
// A call to a recorder that takes longer is probably stuck, so another recorder is brought in.
constexpr auto kPatience = 300ms;
// For a report that has been asked for.
constexpr auto kFreshReportTime = 2s;
// The longest that a request waits. Callers give up after ten seconds.
constexpr auto kRequestTime = 8s;

// The time that lies `age_ms` back, for an age that a peer reports. Any longer than kForget is
// alike.
inline os::Time time_before(os::Time now, uint64_t age_ms) {
  return now - std::chrono::milliseconds(std::min<uint64_t>(age_ms, kForget / 1ms));
}

}  // namespace tickrec::gateway
