#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "base/step_record.hpp"

namespace tickrec::rerun {

// The last join of each client, packed as a step's actions are.
using Joins = std::map<uint32_t, Bytes>;

bool is_of_own_kind(const Action& action);
// Whether it shows that its client is there. A backend's reply, say, may come either way.
bool is_part_of_a_stay(const Action& action);

// Kinds of the game's own that are taken for ways to join and to leave.
struct OwnStays {
  std::set<uint16_t> join_kinds;
  std::set<uint16_t> leave_kinds;
  Joins joins;  // Of any kind.

  bool is_join(uint16_t kind) const;
  bool is_leave(uint16_t kind) const;
  // The actions of those kinds in `step` that are their client's first in `play` to join while
  // there, or to leave when gone.
  std::vector<Action> first_repeats_in(const std::deque<StepRecord>& play, Step step) const;
};

// Finds the kinds that a session has only where a join or a leave could be.
class StayFinder {
 public:
  // Call it for each step in turn.
  void note(const StepRecord& record);
  OwnStays found() const;

 private:
  std::map<uint32_t, uint16_t> last_kinds_;
  std::set<uint16_t> own_kinds_;
  std::set<uint16_t> first_own_kinds_;                   // Of some client.
  std::set<std::pair<uint16_t, uint16_t>> successions_;  // Of one client's actions.
  Joins openings_;                                       // The last JOIN, or else the first action.
};

}  // namespace tickrec::rerun
