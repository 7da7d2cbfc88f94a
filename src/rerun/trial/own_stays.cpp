#include "rerun/trial/own_stays.hpp"

#include <utility>

#include "tickrec/game.h"

namespace tickrec::rerun {

bool is_of_own_kind(const Action& action) {
  return action.client != 0 && action.kind >= TICKREC_ACTION_FIRST_CUSTOM;
}

bool is_part_of_a_stay(const Action& action) {
  return is_of_own_kind(action) || action.kind == TICKREC_ACTION_INPUT ||
         action.kind == TICKREC_ACTION_JOIN || action.kind == TICKREC_ACTION_LEAVE;
}

bool OwnStays::is_join(uint16_t kind) const {
  return kind == TICKREC_ACTION_JOIN || join_kinds.contains(kind);
}

bool OwnStays::is_leave(uint16_t kind) const {
  return kind == TICKREC_ACTION_LEAVE || leave_kinds.contains(kind);
}

std::vector<Action> OwnStays::first_repeats_in(const std::deque<StepRecord>& play,
                                               Step step) const {
  std::vector<Action> repeats;
  std::map<uint32_t, bool> present;
  std::set<uint32_t> have_repeated;
  for (const StepRecord& record : play) {
    if (record.step > step) break;
    for (const Action& action : unpack_actions(record.actions)) {
      const bool joins = is_join(action.kind);
      if (!joins && !is_leave(action.kind)) continue;
      bool& is_present = present.try_emplace(action.client, !joins).first->second;
      if (std::exchange(is_present, joins) != joins || !is_of_own_kind(action)) continue;
      if (have_repeated.insert(action.client).second && record.step == step)
        repeats.push_back(action);
    }
  }
  return repeats;
}

void StayFinder::note(const StepRecord& record) {
  for (const Action& action : unpack_actions(record.actions)) {
    if (action.client == 0 || !is_part_of_a_stay(action)) continue;
    const auto [last, is_first] = last_kinds_.try_emplace(action.client, action.kind);
    if (!is_first) successions_.emplace(std::exchange(last->second, action.kind), action.kind);
    if (is_first || action.kind == TICKREC_ACTION_JOIN)
      append_action(openings_[action.client] = {}, action);
    if (!is_of_own_kind(action)) continue;
    own_kinds_.insert(action.kind);
    if (is_first) first_own_kinds_.insert(action.kind);
  }
}

OwnStays StayFinder::found() const {
  OwnStays stays{.join_kinds = first_own_kinds_, .leave_kinds = own_kinds_, .joins = openings_};
  for (const uint16_t kind : first_own_kinds_) stays.leave_kinds.erase(kind);
  // Each kind that is ruled out may rule out another.
  for (size_t ruled_out = 1; std::exchange(ruled_out, 0) > 0;) {
    for (const auto& [earlier, later] : successions_) {
      if (!stays.is_leave(earlier)) ruled_out += stays.join_kinds.erase(later);
      if (!stays.is_join(later) && later != TICKREC_ACTION_LEAVE)
        ruled_out += stays.leave_kinds.erase(earlier);
    }
  }
  std::erase_if(stays.joins, [&](const auto& opening) {
    return !stays.is_join(unpack_actions(opening.second).front().kind);
  });
  return stays;
}

}  // namespace tickrec::rerun
