// Where the marked code of an older build, which does not record such instructions, notes each
// store of a value that came from rdtsc, rdrand or their kin, which no re-run can repeat. A
// profiler does that harmlessly, to memory outside the world. So there is one Note for each 4 GiB
// of addresses, by the same index as in the table of stacks (cards.hpp), and only the world's is
// read.
#pragma once

#include <cstring>
#include <optional>
#include <utility>

#include "game/runtime/cards.hpp"

namespace tickrec::game::processor_readings {

// The first bytes of a store. Fewer could too easily be equal by chance.
using Value = uint32_t;

struct Note {
  uint64_t address;
  Value value;
  uint32_t instruction;  // That made the reading, as its distance from the library's start.
};

// Beyond any byte of the table of stacks.
constexpr uint64_t kNotesAddress = cards::kStacksAddress + cards::kTableBytes / 2;

// Both of these need cards::map_table().
inline Note& worlds_note() {
  return reinterpret_cast<Note*>(kNotesAddress)[ingame::kWorldAddress >> 32];
}

// Call it as a call into the game ends. Gives the address of an instruction, if the world still has
// what that call last stored of its reading. Zero is no evidence: freed memory has it too.
inline std::optional<uint64_t> take_kept() {
  if (worlds_note().address == 0) return std::nullopt;
  const Note note = std::exchange(worlds_note(), {});
  Value now = 0;
  std::memcpy(&now, reinterpret_cast<const void*>(note.address), sizeof now);
  if (now == 0 || now != note.value) return std::nullopt;
  return ingame::kLibraryAddress + note.instruction;
}

}  // namespace tickrec::game::processor_readings
