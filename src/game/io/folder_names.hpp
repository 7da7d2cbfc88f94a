// Which names are taken in a folder, without the names themselves. A room logs this before it makes
// something there, so that a proof's other plays know whether "save-0042" is free, and need not
// guess. See docs/formats/readings.md.
#pragma once

#include <dirent.h>
#include <xxhash.h>

#include <cstdint>
#include <string_view>

#include "game/runtime/exchange.hpp"

namespace tickrec::game::folder_names {

// The number of such a kFact reading.
constexpr auto kFact = static_cast<uint64_t>(ingame::Fact::kNames);

// The top seven bytes of a name's hash, and its d_type.
using Entry = uint64_t;
constexpr Entry kTypeMask = 0xFF;

inline Entry entry_of(std::string_view name, unsigned char type = DT_UNKNOWN) {
  return (XXH64(name.data(), name.size(), 0) & ~kTypeMask) | type;
}

}  // namespace tickrec::game::folder_names
