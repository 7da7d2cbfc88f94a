#pragma once

#include <set>
#include <vector>

#include "game/instrument/assembler.hpp"
#include "game/instrument/call_places.hpp"

namespace tickrec::marks {

// Moves each instruction whose result a re-run could not repeat, such as rdtsc, into a stub that
// records it (src/game/runtime/instructions.hpp). A jump to the stub takes its place, and that of
// as many neighbours as a jump needs. A server's spin loops get stubs too, and so do the ends of
// its reductions: see spin_loops.hpp and merges.hpp.
class InstructionStubs {
 public:
  explicit InstructionStubs(const elf::File& library);

  // The game must be linked again with so much room, unless it is none.
  struct Room {
    uint64_t stub_bytes = 0;
    uint64_t place_bytes = 0;
  };
  Room room_needed() const;
  // The library, which has that room, with the stubs and their places in it.
  Bytes insert() const;
  // Those that lie so closely among calls and the targets of jumps that no jump fits near them.
  const std::vector<uint64_t>& unmovable() const { return unmovable_; }

 private:
  struct Run {  // Of instructions, by index.
    size_t first;
    size_t last;
    std::optional<uint64_t> island;  // Where its jump is, if it has room only for a short one.

    size_t count() const { return last - first + 1; }
  };
  bool needs_stub(const Instruction& instruction) const;
  uint64_t bytes_of(const Run& run) const;
  bool is_unmovable(const Run& run) const;
  bool can_join(size_t second) const;
  void add_run(size_t index);
  void add_host(size_t cramped, std::vector<bool>& is_taken);
  void write_stub(const Run& run, uint64_t recorder, Assembler& out,
                  std::vector<CallSite>& calls) const;

  const elf::File& library_;
  const Code code_;
  std::vector<bool> is_jumped_to_;
  std::set<uint64_t> spins_, merges_;
  std::vector<Run> runs_;
  std::vector<CallSite> calls_;  // That lead to an instruction which asks.
  std::vector<uint64_t> unmovable_;
};

}  // namespace tickrec::marks
