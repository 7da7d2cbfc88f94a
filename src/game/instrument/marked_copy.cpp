#include "game/instrument/marked_copy.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "game/instrument/assembler.hpp"
#include "game/instrument/entries.hpp"
#include "game/runtime/cards.hpp"

namespace tickrec::marks {
namespace {

using Flow = Instruction::Flow;

constexpr Store kReturnAddress{Store::Kind::kPlain, sizeof(uint64_t), {.base = kRsp}};

// Each carries what is known over one more backward jump. Few registers are found dead after these.
constexpr int kLivenessPasses = 3;
// How far a mark looks for later stores to stand for, which keeps a huge block from taking long.
constexpr size_t kMostInstructionsAhead = 64;

// A loop this short is often limited by how fast the processor stores, and a mark is one more
// store. In such a loop, marks were measured to take up to two thirds of the time, as 4
// instructions of 9.
constexpr size_t kTightLoopInstructions = 24;
constexpr size_t kWeightInTightLoop = 3;

// The registers whose values may matter before each instruction. Code that is returned to, or
// reached by a pointer, may push any register, from where it can get into the world's padding. So
// there they all matter, whatever the calling convention says.
std::vector<RegisterSet> live_registers(const Code& code) {
  std::vector<RegisterSet> live(code.size() + 1, kEveryRegister);
  for (int pass = 0; pass < kLivenessPasses; ++pass) {
    for (size_t index = code.size(); index-- > 0;) {
      const Instruction& instruction = code[index];
      const bool is_call = instruction.flow == Flow::kCall;
      if (instruction.flow == Flow::kLeave || (is_call && instruction.target == 0)) continue;
      RegisterSet after = instruction.goes_on() && !is_call ? live[index + 1] : 0;
      if (instruction.target != 0) after |= live[code.index_of(instruction.target)];
      live[index] = (after & ~instruction.replaces) | instruction.reads;
    }
  }
  return live;
}

bool may_be_in_world(const Address& address) {
  return address.registers() != 0 || game::cards::is_in_world(address.offset);
}

class Copier {
 public:
  Copier(const Code& code, const Entries& entries, const DetourPlan& plan, uint64_t address)
      : code_(code),
        entries_(entries),
        plan_(plan),
        live_(live_registers(code)),
        is_jumped_to_(with_jump_targets(code, entries.is_entry)),
        is_marked_(code.size()),
        is_in_tight_loop_(code.size() + 1),
        out_(address) {
    for (size_t index = 0; index < code.size(); ++index) {
      loses_scratch_ |= plan.is_unmarked[index] && (code[index].writes & set_of(kR11)) != 0;
      if (code[index].target == 0) continue;
      const size_t target = code.index_of(code[index].target);
      if (code[index].flow == Flow::kBranch && index - target < kTightLoopInstructions)
        std::fill_n(is_in_tight_loop_.begin() + target, index - target + 1, true);
    }
  }

  void copy_into(MarkedCopy& copy) {
    for (size_t index = 0; index < code_.size(); ++index) {
      if (index > 0 && code_[index - 1].is_padding && code_[index].address % 16 == 0) out_.align();
      if (index == 0 || is_jumped_to_[index] || code_[index - 1].flow != Flow::kNext)
        end_block(copy);
      const uint64_t place = out_.here();
      mark(index);
      copy.instructions.push_back(
          {.original_offset = code_[index].address - code_.segment().address,
           .copy_offset = place - copy.address,
           .mark_bytes = static_cast<uint8_t>(out_.here() - place)});
      translate(index);
      if ((code_[index].writes & live_[index + 1] & set_of(kR11)) != 0) out_.keep_scratch();
      if (code_[index].may_change_stacks) out_.check_stack(live_[index + 1]);
    }
    end_block(copy);
    for (const auto& [place, target] : jumps_)
      out_.aim(place, copy.place_of(code_.index_of(target)));
    copy.bytes = out_.bytes();
  }

 private:
  // Says what share marking has in the instructions since the last block ended.
  void end_block(MarkedCopy& copy) {
    const auto block = std::span(copy.instructions).subspan(block_start_);
    const size_t weight = is_in_tight_loop_[block_start_] ? kWeightInTightLoop : 1;
    const size_t added = weight * out_.take_mark_instructions() + std::exchange(detour_jumps_, 0);
    block_start_ = copy.instructions.size();
    for (game::MappedInstruction& instruction : block)
      instruction.added_percent = 100 * added / (added + block.size());
  }

  void mark(size_t index) {
    if (loses_scratch_ && is_jumped_to_[index]) out_.keep_scratch();
    if (plan_.is_unmarked[index]) mark_way_back(index);
    if (code_.has_stacks_in_world() && entries_.is_callee[index])
      out_.mark(gather_neighbours(kReturnAddress, index), live_[index]);
    const Store& store = code_[index].store;
    if (store.kind == Store::Kind::kUnknown) out_.mark_unseen();
    if (store.kind == Store::Kind::kRepeated) out_.mark_repeated(store.bytes);
    if (store.kind != Store::Kind::kPlain || is_marked_[index]) return;
    if (may_be_in_world(store.address)) out_.mark(gather_neighbours(store, index), live_[index]);
  }

  // The rest of its function may then run unmarked. If that makes a call, it may wait there until a
  // later step.
  void mark_way_back(size_t index) {
    constexpr uint8_t kJumpByPointer = 0xff;
    const Instruction& instruction = code_[index];
    if (instruction.flow == Flow::kUnknown) return out_.mark_unseen_for_good();
    if (instruction.flow != Flow::kCall &&
        (instruction.flow != Flow::kLeave || instruction.opcode != kJumpByPointer)) {
      return;
    }
    const auto [first, end] = code_.function_around(index);
    const bool calls = std::any_of(code_.begin() + first, code_.begin() + end,
                                   [](const Instruction& one) { return one.flow == Flow::kCall; });
    calls ? out_.mark_unseen_for_good() : out_.mark_unseen();
  }

  // A mark stands for a card's length from its address. So one serves the later stores that are
  // that close, by the same registers, and that can only be reached through this one.
  Address gather_neighbours(const Store& store, size_t first) {
    Address lowest = store.address;
    int64_t end = lowest.offset + store.bytes, moved = 0;
    for (size_t next = first; next < std::min(code_.size(), first + kMostInstructionsAhead);
         ++next) {
      if (next > first) {
        const Instruction& before = code_[next - 1];
        if (is_jumped_to_[next] || !before.goes_on()) break;
        if (lowest.registers() == set_of(kRsp) && before.stack_change) {
          moved += *before.stack_change;
        } else if ((before.writes & lowest.registers()) != 0) {
          break;
        }
      }
      const auto& [kind, bytes, address] = code_[next].store;
      if (kind != Store::Kind::kPlain || address.base != lowest.base ||
          address.index != lowest.index || address.scale != lowest.scale) {
        continue;
      }
      const int64_t new_lowest = std::min(lowest.offset, moved + address.offset);
      const int64_t new_end = std::max(end, moved + address.offset + bytes);
      if (static_cast<uint64_t>(new_end - new_lowest) > game::cards::kCardBytes) continue;
      lowest.offset = new_lowest;
      end = new_end;
      is_marked_[next] = true;
    }
    return lowest;
  }

  void translate(size_t index) {
    const Instruction& instruction = code_[index];
    switch (instruction.flow) {
      case Flow::kCall:
        detour_jumps_ += 2;  // To the call, and back from after it.
        if (plan_.keeps(index)) return out_.aim(out_.jump(), instruction.address);
        if (const size_t place = out_.call_like(instruction); instruction.target != 0)
          jumps_.push_back({place, instruction.target});
        return;
      case Flow::kUnknown:
        return out_.aim(out_.jump(), instruction.address);
      case Flow::kJump:
        return jumps_.push_back({out_.jump(), instruction.target});
      case Flow::kBranch:
        return jumps_.push_back({out_.branch_like(instruction), instruction.target});
      default:
        if (!instruction.is_padding) out_.copy(instruction);
    }
  }

  struct Jump {
    size_t place;
    uint64_t target;  // In the original.
  };

  const Code& code_;
  const Entries& entries_;
  const DetourPlan& plan_;
  bool loses_scratch_ = false;  // Unmarked code changes %r11, and does not keep it.
  const std::vector<RegisterSet> live_;
  const std::vector<bool> is_jumped_to_;
  std::vector<bool> is_marked_;  // By an earlier store's mark.
  std::vector<bool> is_in_tight_loop_;
  std::vector<Jump> jumps_;
  size_t block_start_ = 0;
  size_t detour_jumps_ = 0;  // In this block.
  Assembler out_;
};

}  // namespace

MarkedCopy::MarkedCopy(const Code& code, const Entries& entries, const DetourPlan& plan,
                       uint64_t at)
    : address(at) {
  Copier(code, entries, plan, address).copy_into(*this);
}

}  // namespace tickrec::marks
