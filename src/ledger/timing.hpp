#pragma once

#include <chrono>

// None of these bears on safety.
namespace tickrec::ledger {

constexpr std::chrono::milliseconds kHeartbeat{250};
// A keeper that has heard its leader this lately helps nobody else to lead.
constexpr std::chrono::milliseconds kLoyalty{600};
// After this much silence keepers stand for leader, kTurnToStand apart in the order of their seats.
constexpr std::chrono::milliseconds kLeaderOverdue{750};
constexpr std::chrono::milliseconds kTurnToStand{60};
// A recorder's watch waits this long for news, and each reply renews its lease.
constexpr std::chrono::milliseconds kWatchPeriod{1000};
// For an answer that needs no disk, and for one that does.
constexpr std::chrono::milliseconds kAnswerTime{700};
constexpr std::chrono::milliseconds kSyncTime{3000};

}  // namespace tickrec::ledger
