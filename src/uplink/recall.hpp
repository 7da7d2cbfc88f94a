#pragma once

#include "uplink/mark_context.hpp"
#include "uplink/spooled.pb.h"

namespace tickrec::uplink {

// Is given what one recorder has, and says whether that is enough.
using TakeRecalled = std::function<bool(const protocol::ListPieces::Reply&)>;
// Asks the session's recorders for pieces of the mark's steps that the history has forgotten.
os::Task<> recall(MarkContext& context, const SpooledMark& mark, TakeRecalled take);

}  // namespace tickrec::uplink
