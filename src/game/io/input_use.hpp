#pragma once

#include <cstdint>

namespace tickrec::game {

// What a server in a re-run has done with tickrec_take_input().
struct InputUse {
  bool has_asked = false;
  bool has_taken_undecoded = false;  // One of the live room's that it had not put itself.
  bool has_missed_own = false;       // It was given none, though one that it had put was waiting.
  uint64_t calls = 0;                // A digest of the order in which it put and asked.
};

}  // namespace tickrec::game
