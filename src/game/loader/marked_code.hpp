#pragma once

#include <optional>
#include <string>

#include "game/elf/file.hpp"

namespace tickrec::game {

// Makes a loaded game run the marked copy of its code, which src/game/marks made when it was
// linked. The game's registers, stack and world are just what they would have been, so any process
// may do this or not. One at a time, and it must outlive every call into the game.
class MarkedCode {
 public:
  // Throws kRefused, with the reason, and then nothing has changed.
  explicit MarkedCode(const elf::File& library);
  MarkedCode(const MarkedCode&) = delete;
  ~MarkedCode();

  // ---- Safe in a signal handler ----

  // The address in the library, for a debugger or an unwinder, of the instruction at `address`.
  static uint64_t original_address(uint64_t address);
  // Brings the library's own code back, if it can, after which writes go unseen. A thread that is
  // in the copy leaves it at its next call or return. None may be in mid-detour.
  static bool remove();
};

}  // namespace tickrec::game
