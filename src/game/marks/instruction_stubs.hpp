#pragma once

#include <vector>

#include "game/marks/instructions.hpp"

namespace tickrec::marks {

// Moves each instruction whose result a re-run could not repeat, such as rdtsc, into a stub that
// records it (src/game/runtime/instructions.hpp). A jump to the stub takes its place, and that of
// as many neighbours as a jump needs.
class InstructionStubs {
 public:
  explicit InstructionStubs(const elf::File& library);

  // The game must be linked again with so much room for them, unless it is 0.
  uint64_t room_needed() const;
  // The library, which has that room, with the stubs in it.
  Bytes insert() const;
  // Those that lie between calls or the targets of jumps, with no room for a jump of their own.
  const std::vector<uint64_t>& unmovable() const { return unmovable_; }

 private:
  struct Run {  // Of instructions, by index.
    size_t first;
    size_t last;
  };
  void add_run(size_t index, const std::vector<bool>& is_jumped_to);

  const elf::File& library_;
  const Code code_;
  std::vector<Run> runs_;
  std::vector<uint64_t> unmovable_;
};

}  // namespace tickrec::marks
