#pragma once

#include <functional>

#include "recorder/store/history.hpp"
#include "recorder/store/holds.hpp"

// What goes when the disk is full. Holds have pins of their own, so nothing here can harm a mark.
namespace tickrec::recorder {

// In the order in which they go. Within one, the oldest goes first.
enum class Tier : uint8_t {
  kOldExtras,  // Screenshots, client frames and shortcuts that no F8 would ask for.
  kOldLog,     // A base with the log that follows it, so that no log is left without its start.
  kStarts,     // What that spares of a marked session: its first base, and the log up to its marks.
  // The rest go only if live sessions or marks would otherwise be refused.
  kRecentExtras,
  kLaterBases,      // Of live sessions. An earlier base and the log give the same world.
  kSilentSessions,  // Not ended, but their uplinks have died or moved to other recorders.
  kFirstBases,      // Of live sessions. Their uplinks still have one, and a press brings it.
  kLiveLog,         // All but the last window's.
};

// When the next thing arrived that one of the first three tiers would take from the session.
std::optional<int64_t> next_victim_time(const StoredSession& session, const Holds& holds,
                                        Tier tier);

// Evicts from `tier` until it is empty or `enough`, but nothing that arrived after `paged_unix_ms`,
// when the turn of a session that is paged out comes. False if there was nothing to take.
bool evict(History& history, const Holds& holds, Changes& changes, Tier tier, os::Time now,
           std::optional<int64_t> paged_unix_ms, const std::function<bool()>& enough);
struct Limited {
  bool took = false;
  bool needs_paged = false;  // The next to go is paged out.
};
// Evicts from kStarts until that takes at most `bytes`, with those that are paged out.
Limited limit_starts(History& history, const Catalogue& catalogue, Changes& changes,
                     uint64_t bytes);
// Removes the oldest bases that can be made again, until they take at most `bytes`. The newest few
// stay whatever they take, since their readers may still be fetching them. False if none went.
bool limit_made_bases(History& history, const Holds& holds, Changes& changes, uint64_t bytes);

// Call it after each Store, with the steps of its bases for which there was no room. Log that comes
// after such a base, or after an evicted one, cannot be restored here, and is logged as evicted.
void log_steps_without_base(StoredSession& session, const std::vector<Step>& passed_over);

}  // namespace tickrec::recorder
