// The entries of .eh_frame, as the Linux Standard Base describes them.
#pragma once

#include <vector>

#include "game/elf/file.hpp"

namespace tickrec::marks {

// How to unwind one function, or what several such entries have in common.
struct Frame {
  // It holds a distance from itself. Its `target` is zero if the entry has no such field.
  struct Field {
    uint64_t place = 0;
    uint64_t bytes = 0;
    uint64_t target = 0;
  };

  uint64_t address = 0;
  uint64_t size = 0;
  Field common;  // This one counts backwards.
  Field function, call_sites, personality;
};

// Both throw kRefused if the tables are in a form that neither GCC nor Clang writes.
std::vector<Frame> read_frames(const elf::File& library);
void require_usual_frames(bool are_usual);

}  // namespace tickrec::marks
