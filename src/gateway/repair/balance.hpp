#pragma once

#include <map>

#include "gateway/repair/repair_plan.hpp"

// A mark needs room on several machines, so two empty recorders would be of no use to a full
// cluster. While few have room, marks are moved to them: a copy is made, and the crowded recorder's
// goes as a spare. Gateways that have heard the same inventories choose the same marks.
namespace tickrec::gateway {

struct Move {
  RecorderId from;
  RecorderId to;
};
using Moves = std::map<MarkId, Move>;

// Enough to make some crowded shares roomy, and no more than the others have room for, counting
// moves that are under way. Each `round` turns to other recorders.
Moves plan_moves(const Index& index, os::Time now, size_t round);

// Nothing, if the move is no longer of use.
std::optional<RepairOrder> order_for(const Index& index, const Mark& mark, const Move& move);

}  // namespace tickrec::gateway
