#pragma once

#include <vector>

#include "base/bytes.hpp"

namespace tickrec::game {

// One instruction of a game. Offsets count from the start of its code, and of the marked copy.
struct MappedInstruction {
  uint64_t original_offset = 0;
  uint64_t copy_offset = 0;  // Of its mark, if it has one.
  uint8_t mark_bytes = 0;
  // Of the instructions that run from the jump before it to the jump after, those that marking
  // added.
  uint8_t added_percent = 0;
};

// Leads from the marked copy back to the original.
class CodeMap {
 public:
  // `instructions` are in the order of their copies.
  static Bytes encode(const std::vector<MappedInstruction>& instructions);
  // Throws kDamaged.
  static std::vector<MappedInstruction> decode(BytesView encoded);

  CodeMap() = default;
  // Throws kDamaged.
  explicit CodeMap(BytesView encoded);

  // The last instruction whose copy starts at or before `copy_offset`. Safe in a signal handler.
  MappedInstruction find(uint64_t copy_offset) const;

 private:
  struct Sample {
    MappedInstruction instruction;
    size_t next;  // Where the following one is encoded.
  };

  Bytes encoded_;
  std::vector<Sample> samples_;
};

}  // namespace tickrec::game
