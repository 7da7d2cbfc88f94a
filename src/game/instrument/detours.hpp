#pragma once

#include "game/instrument/marked_copy.hpp"

namespace tickrec::marks {

// What replaces a library's code, by the plan. Data stays. What is gone traps, so no write can go
// unmarked, even from an entry that was overlooked.
Bytes make_detours(const Code& code, const DetourPlan& plan, const MarkedCopy& copy);

}  // namespace tickrec::marks
