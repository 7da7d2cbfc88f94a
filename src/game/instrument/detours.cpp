#include "game/instrument/detours.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "game/instrument/assembler.hpp"

namespace tickrec::marks {
namespace {

using Flow = Instruction::Flow;

constexpr char kInvalidInstruction = 0x06;
constexpr uint64_t kJumpBytes = 5;
constexpr uint64_t kShortJumpBytes = 2;
// Of instructions in a row. Keeping them leaves fewer gaps for the jumps of cramped entries.
constexpr size_t kMostKept = 10;

class Detours {
 public:
  Detours(const Code& code, std::vector<bool> is_entry, const MarkedCopy& copy, size_t most_kept)
      : code_(code),
        copy_(copy),
        most_kept_(most_kept),
        is_entry_(std::move(is_entry)),
        image_(code.segment().data.size(), kInvalidInstruction),
        is_taken_(image_.size()) {}

  Bytes make() && {
    for (size_t index = 0; index < code_.size(); ++index) {
      if (code_[index].flow == Flow::kCall) {
        keep_call(code_[index]);
      } else if (is_entry_[index]) {
        leave_at(index);
      }
    }
    for (const size_t index : cramped_) leave_by_two_jumps(index);
    return std::move(image_);
  }

 private:
  void put(uint64_t address, BytesView bytes) {
    for (size_t at = address - code_.segment().address; const char byte : bytes) {
      TICKREC_ASSERT(!is_taken_.at(at));
      is_taken_[at] = true;
      image_[at++] = byte;
    }
  }

  void put_jump(uint64_t address, size_t index) {
    Assembler jump(address);
    jump.aim(jump.jump(), copy_.place_of(index));
    put(address, jump.bytes());
  }

  void keep_call(const Instruction& call) {
    Bytes bytes(call.bytes);
    if (call.target != 0) {
      bytes.resize(bytes.size() - sizeof(int32_t));
      ByteWriter(bytes).fixed(distance(call.end(), copy_.place_of(code_.index_of(call.target))));
    }
    put(call.address, bytes);
  }

  // Up to the next instruction that needs its place, or as much as any jump takes.
  uint64_t room_at(size_t index) const {
    uint64_t room = code_[index].bytes.size();
    for (size_t next = index + 1; room < kJumpBytes && next < code_.size(); ++next) {
      if (is_entry_[next] || code_[next].flow == Flow::kCall) break;
      room += code_[next].bytes.size();
    }
    return room;
  }

  static bool can_stay(const Instruction& instruction) {
    return instruction.store.kind == Store::Kind::kNone && !instruction.may_change_stacks &&
           instruction.target == 0 && (instruction.writes & set_of(kR11)) == 0;
  }

  // Such as the loading of arguments between two calls, which is not worth two jumps.
  bool stays_until_it_leaves(size_t index) const {
    for (const size_t end = std::min(code_.size(), index + most_kept_); index < end; ++index) {
      if (code_[index].flow == Flow::kCall) return true;
      if (!can_stay(code_[index])) return false;
      if (code_[index].flow == Flow::kLeave) return true;
    }
    return false;
  }

  void leave_at(size_t index) {
    const Instruction& first = code_[index];
    const uint64_t room = room_at(index);
    if (room >= kJumpBytes && !stays_until_it_leaves(index)) return put_jump(first.address, index);
    if (can_stay(first)) {
      put(first.address, first.bytes);
      if (first.goes_on() && index + 1 < code_.size()) is_entry_[index + 1] = true;
      return;
    }
    if (room < kShortJumpBytes) refuse(first);
    put(first.address, BytesView("\xeb\0", kShortJumpBytes));
    cramped_.push_back(index);
  }

  void leave_by_two_jumps(size_t index) {
    const auto from =
        static_cast<int64_t>(code_[index].address + kShortJumpBytes - code_.segment().address);
    const auto first = is_taken_.begin() + std::max<int64_t>(from + INT8_MIN, 0);
    const auto last =
        is_taken_.begin() + std::min<int64_t>(from + INT8_MAX + kJumpBytes, std::ssize(is_taken_));
    const auto gap = std::search_n(first, last, kJumpBytes, false);
    if (gap == last) refuse(code_[index]);
    put_jump(code_.segment().address + (gap - is_taken_.begin()), index);
    image_[from - 1] = static_cast<char>(gap - is_taken_.begin() - from);
  }

  [[noreturn]] static void refuse(const Instruction& entry) {
    fail(Cause::kRefused, "its code at {:#x} has no room for a jump", entry.address);
  }

  const Code& code_;
  const MarkedCopy& copy_;
  const size_t most_kept_;
  std::vector<bool> is_entry_;
  Bytes image_;
  std::vector<bool> is_taken_;
  std::vector<size_t> cramped_;  // Entries that have room for a short jump only.
};

}  // namespace

Bytes make_detours(const Code& code, const std::vector<bool>& is_entry, const MarkedCopy& copy) {
  try {
    return Detours(code, is_entry, copy, kMostKept).make();
  } catch (const Error&) {
    return Detours(code, is_entry, copy, 0).make();
  }
}

}  // namespace tickrec::marks
