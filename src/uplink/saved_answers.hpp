#pragma once

#include "sdk/shared_memory/messages.hpp"
#include "uplink/spool.hpp"

// The answers to a session's saved presses, about the newest 100,000. A client may send a press
// again after the room has forgotten it, and a new hold for it can be refused though its mark is
// held.
namespace tickrec::uplink {

void remember_saved(Spool& spool, const MarkId& mark, const shared_memory::Answer& answer);
std::optional<shared_memory::Answer> recall_saved(const Spool& spool, const MarkId& mark);

}  // namespace tickrec::uplink
