#pragma once

#include <map>

#include "game/instrument/instructions.hpp"

namespace tickrec::marks {

// Finds the code that is not yet known, by going where a processor would.
class Tracer {
 public:
  Tracer(const elf::File& library, const Code& known);

  const std::map<uint64_t, Instruction>& trace();
  // After trace(). What is only pointed to may be a table, and so cannot be changed. Gives the
  // instructions there whose results would have to be recorded if it is code.
  std::vector<uint64_t> doubtful();

 private:
  void note_ways_from(const Instruction& instruction);
  bool holds_an_operand(const std::vector<Instruction>& run) const;
  bool is_free(uint64_t address, uint64_t bytes) const;
  std::vector<Instruction> run_from(uint64_t next);

  const elf::File& library_;
  const Code& known_;
  std::vector<uint64_t> certain_, likely_;
  // What code reads in the code's segment, and what it only points to, which may be a label.
  std::set<uint64_t> operands_, pointed_to_;
  std::map<uint64_t, Instruction> found_;
};

}  // namespace tickrec::marks
