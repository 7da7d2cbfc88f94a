#pragma once

#include <cstdint>

namespace tickrec::ingame {

// What a game has started while it played, and a restored process would lack. The loader reads it
// by this name, so add only at the end.
constexpr const char* kLeftoversSymbol = "exported_tickrec_leftovers";
struct Leftovers {
  int64_t threads = 0;  // Those that it has not joined.
  int64_t libraries = 0;
};

}  // namespace tickrec::ingame
