#pragma once

#include "protocol/hold_maker.hpp"
#include "sdk/shared_memory/messages.hpp"
#include "uplink/spooled.pb.h"

// What a tester is told of a press.
namespace tickrec::uplink {

// If `result` is held, the window's hold must still be the mark's attempt.
shared_memory::Answer answer_for(const SpooledMark& mark, const protocol::HoldResult& result);
// When no hold could be made at all, since the marked step itself is missing.
shared_memory::Answer answer_for_missing_step(const SpooledMark& mark, std::string reason,
                                              std::string_view shortfall);

}  // namespace tickrec::uplink
