#pragma once

#include "uplink/mark_context.hpp"
#include "uplink/spooled.pb.h"

namespace tickrec::uplink {

// A tester is waiting, so a window is shortened rather than wait longer for its oldest part.
constexpr os::Duration kRecallWait = std::chrono::seconds(1);

// Is given what one recorder has, and says whether that is enough.
using TakeRecalled = std::function<bool(const protocol::ListPieces::Reply&)>;
// Asks the session's recorders for pieces of the mark's steps that the history has forgotten.
// Returns how many were silent, or 0 once `take` has had enough. A denial is an answer.
os::Task<size_t> recall(MarkContext& context, const SpooledMark& mark, TakeRecalled take,
                        os::Duration wait = kRecallWait);

}  // namespace tickrec::uplink
