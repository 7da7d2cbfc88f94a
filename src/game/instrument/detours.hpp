#pragma once

#include "game/instrument/marked_copy.hpp"

namespace tickrec::marks {

// What replaces a library's code, so that the marked copy runs instead: its calls, where they were,
// and at each entry a jump to the copy. No store is kept and every other byte traps, so no write
// can go unmarked, even from an entry that was overlooked. Throws kRefused if a jump finds no room.
Bytes make_detours(const Code& code, const std::vector<bool>& is_entry, const MarkedCopy& copy);

}  // namespace tickrec::marks
