#pragma once

#include "game/elf/file.hpp"
#include "tickrec/game.h"

namespace tickrec::game {

// What a game's library says about itself, read from its file before any of its code runs.
struct Definition {
  // Throws kInvalid, saying what is wrong, unless tickrec_add_game() built `file`.
  explicit Definition(const elf::File& file);

  std::string name;
  uint32_t steps_per_second = 0;
  uint64_t schema = 0;  // The address of the root's tickrec_type, or 0.
  uint64_t save = 0;    // The address of that callback, or 0.
  bool grows = false;   // It has no heap_bytes().
  bool takes_readings = false;
  bool draws = false;
  bool reloads = false;
  bool owns_its_memory = false;
  bool keeps_thread_locals = false;  // In its world, which an older build does not.
  uint64_t globals_bytes = 0;        // In the world, from ingame::kGlobalsAddress.
  uint64_t initialised_globals_bytes = 0;
};

}  // namespace tickrec::game
