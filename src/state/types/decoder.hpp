// It uses Capstone, since Debian has no static build of Zydis, which tickrec-mark uses.
#pragma once

#include <capstone/capstone.h>

#include <span>

#include "base/bytes.hpp"

namespace tickrec::types {

// Of x86-64. It does not know some of AVX-512.
class Decoder {
 public:
  Decoder();
  Decoder(const Decoder&) = delete;
  Decoder& operator=(const Decoder&) = delete;
  ~Decoder();

  // The instruction that `code` starts with, or null. It lasts until the next call.
  const cs_insn* decode(uint64_t address, BytesView code);

  // These are about that instruction.
  bool is_in(cs_group_type group) const { return cs_insn_group(handle_, decoded_, group); }
  std::span<const cs_x86_op> operands() const {
    return {decoded_->detail->x86.operands, decoded_->detail->x86.op_count};
  }
  // Where it calls or jumps to, or what its operand of the form [rip + offset] refers to. Else 0.
  uint64_t target() const;

 private:
  csh handle_ = 0;
  cs_insn* decoded_ = nullptr;
};

}  // namespace tickrec::types
