#include "game/marks/instruction_stubs.hpp"

#include <algorithm>
#include <bit>
#include <functional>

#include "base/error.hpp"
#include "game/marks/assembler.hpp"
#include "game/marks/entries.hpp"
#include "game/runtime/instructions.hpp"

namespace tickrec::marks {
namespace {

using Flow = Instruction::Flow;
using ingame::Event;

constexpr uint64_t kJumpBytes = 5;
// With its neighbours. The second link may give an instruction others than the first did.
constexpr uint64_t kMostStubBytes = 160;
constexpr char kNop = '\x90';

void write_recorded(const Instruction& instruction, uint64_t recorder, Assembler& out) {
  const auto record = [&](Event event, const std::vector<Register>& registers) {
    out.call_with(recorder, static_cast<uint8_t>(event), registers);
  };
  const auto written = static_cast<Register>(std::countr_zero(instruction.writes));
  if (instruction.asks == Asks::kIdentity) record(Event::kBeforeCpuid, {kRax, kRcx});
  if (instruction.asks == Asks::kKernel) record(Event::kBeforeSystemCall, {kRax});
  const uint64_t start = out.here();
  out.copy(instruction);
  switch (instruction.asks) {
    case Asks::kCyclesAndCore:
      record(Event::kCore, {kRcx});
      [[fallthrough]];
    case Asks::kCycles:
      return record(Event::kCycles, {kRax, kRdx});
    case Asks::kCore:
      return record(Event::kCore, {written});
    case Asks::kEnabledFeatures:
      return record(Event::kEnabledFeatures, {kRax});
    case Asks::kRandom:
      // Whether the processor has a number ready would differ too.
      out.aim(out.branch_unless_carry(), start);
      return record(instruction.operand_bits == 16   ? Event::kRandom16
                    : instruction.operand_bits == 32 ? Event::kRandom32
                                                     : Event::kRandom64,
                    {written});
    case Asks::kIdentity:
      return record(Event::kCpuid, {kRax, kRbx, kRcx, kRdx});
    case Asks::kKernel:
      return record(Event::kSystemCall, {kRax, kRdi, kRsi});
    case Asks::kNothing:
      return;
  }
}

}  // namespace

InstructionStubs::InstructionStubs(const elf::File& library)
    : library_(library), code_(library, Code::Extent::kFunctions) {
  std::vector<bool> is_jumped_to;
  for (size_t index = 0; index < code_.size(); ++index) {
    if (code_[index].asks == Asks::kNothing || (!runs_.empty() && index <= runs_.back().last))
      continue;
    if (is_jumped_to.empty()) is_jumped_to = with_jump_targets(code_, find_entries(library, code_));
    add_run(index, is_jumped_to);
  }
}

// A call stays where it is, since unwinding goes by the address that it returns to.
void InstructionStubs::add_run(size_t index, const std::vector<bool>& is_jumped_to) {
  const auto can_join = [&](size_t second) {
    if (second == 0 || second == code_.size() || is_jumped_to[second]) return false;
    const Instruction &before = code_[second - 1], &after = code_[second];
    return before.end() == after.address && before.flow != Flow::kCall && after.flow != Flow::kCall;
  };
  Run run{index, index};
  const auto is_short = [&] {
    return code_[run.last].end() - code_[run.first].address < kJumpBytes;
  };
  while (is_short() && can_join(run.last + 1)) ++run.last;
  while (is_short() && can_join(run.first)) {
    if (runs_.empty() || runs_.back().last < run.first - 1) {
      --run.first;
    } else {
      run.first = runs_.back().first;
      runs_.pop_back();
    }
  }
  is_short() ? unmovable_.push_back(code_[index].address) : runs_.push_back(run);
}

uint64_t InstructionStubs::room_needed() const {
  return kMostStubBytes * std::ranges::count_if(code_, [](const Instruction& instruction) {
           return instruction.asks != Asks::kNothing;
         });
}

Bytes InstructionStubs::insert() const {
  const elf::Symbol* const room = library_.symbol_named(ingame::kStubsSymbol);
  const elf::Symbol* const recorder = library_.symbol_named(ingame::kRecorderSymbol);
  if (room == nullptr || recorder == nullptr) fail(Cause::kInvalid, "it has no room for stubs");
  Bytes image(library_.bytes());
  const auto put = [&](uint64_t address, BytesView bytes) {
    std::ranges::copy(bytes, &image[library_.from(address).data() - library_.bytes().data()]);
  };
  Assembler stubs(room->address);
  for (const auto [first, last] : runs_) {
    Assembler jump(code_[first].address);
    jump.aim(jump.jump(), stubs.here());
    put(code_[first].address, jump.bytes() + Bytes(code_[last].end() - jump.here(), kNop));
    for (size_t index = first; index <= last; ++index) {
      const Instruction& instruction = code_[index];
      if (instruction.target == 0) {
        write_recorded(instruction, recorder->address, stubs);
      } else {
        stubs.aim(instruction.flow == Flow::kJump ? stubs.jump() : stubs.branch_like(instruction),
                  instruction.target);
      }
    }
    // Only padding can follow a return in a run.
    if (std::all_of(&code_[first], &code_[last] + 1, std::mem_fn(&Instruction::goes_on)))
      stubs.aim(stubs.jump(), code_[last].end());
  }
  TICKREC_ASSERT(stubs.bytes().size() <= room->size);
  put(room->address, stubs.bytes());
  return image;
}

}  // namespace tickrec::marks
