#pragma once

#include <span>

#include "game/elf/file.hpp"
#include "rerun/debug/tracee.hpp"

namespace tickrec::rerun {

// Finds the functions that a stack lacks because each ended by jumping to the next, as optimised
// code does to memcpy. It follows the calls that it is given, with breakpoints, as they run.
class TailCalls {
 public:
  // `library` must outlive this.
  explicit TailCalls(const elf::File& library) : library_(library) {}

  // Does nothing if that call cannot lead to such a jump.
  void follow_call(uint64_t return_address);
  // The process must run with these, and notice() must be called each time that it stops.
  Traps traps() const;
  void notice(const Tracee& process);
  // In place of notice(), at a step's first instruction.
  void begin_step(const Tracee& process);

  // The jumps made since a call that is in progress, oldest first. `stack_pointer` is the caller's.
  std::span<const uint64_t> jumps(uint64_t return_address, uint64_t stack_pointer) const;

 private:
  // Returns whether it has any jump out of itself.
  bool follow_function(uint64_t address);

  const elf::File& library_;
  std::set<uint64_t> return_addresses_, calls_, exits_;
  std::map<uint64_t, bool> functions_;
  uint64_t leaving_ = 0;  // The call or exit that the process is about to run.
  std::map<std::pair<uint64_t, uint64_t>, std::vector<uint64_t>> jumps_;
};

}  // namespace tickrec::rerun
