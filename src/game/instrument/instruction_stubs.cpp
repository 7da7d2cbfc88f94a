#include "game/instrument/instruction_stubs.hpp"

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "base/error.hpp"
#include "game/instrument/assembler.hpp"
#include "game/instrument/call_places.hpp"
#include "game/instrument/entries.hpp"
#include "game/instrument/merges.hpp"
#include "game/instrument/spin_loops.hpp"
#include "game/runtime/instructions.hpp"

namespace tickrec::marks {
namespace {

using Flow = Instruction::Flow;
using ingame::Event;

constexpr uint64_t kJumpBytes = 5;
constexpr uint64_t kShortJumpBytes = 2;
// With its neighbours and its host. The second link may give it others than the first did.
constexpr uint64_t kMostStubBytes = 256;
constexpr uint64_t kMostCallsInStub = 2;
constexpr char kNop = '\x90';
constexpr char kShortJump = '\xeb';

void write_recorded(const Instruction& instruction, uint64_t recorder, Assembler& out,
                    std::vector<CallSite>& calls) {
  const auto record = [&](Event event, const std::vector<Register>& registers) {
    const auto call = out.call_with(recorder, static_cast<uint8_t>(event), registers);
    calls.push_back({instruction.address, call.return_address, call.pushed_bytes});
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
    case Asks::kEventCount:
      return record(Event::kEventCount, {kRax, kRdx});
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

bool is_tickrecs(const elf::File& library, uint64_t address) {
  const elf::Symbol* const function = library.symbol_at(address);
  return function == nullptr || elf::is_runtimes(*function);
}

// The loop's backward jump, with a call if it is taken.
void write_spin(const Instruction& jump, uint64_t counter, Assembler& out) {
  std::optional<size_t> not_taken;
  if (jump.flow == Flow::kBranch) {
    const size_t taken = out.branch_like(jump);
    not_taken = out.jump();
    out.aim(taken, out.here());
  }
  out.call_as_if_at(counter, jump.target);
  out.aim(out.jump(), jump.target);
  if (not_taken) out.aim(*not_taken, out.here());
}

}  // namespace

bool InstructionStubs::needs_stub(const Instruction& instruction) const {
  return instruction.asks != Asks::kNothing || spins_.contains(instruction.address) ||
         merges_.contains(instruction.address);
}

InstructionStubs::InstructionStubs(const elf::File& library)
    : library_(library), code_(library, Code::Extent::kFunctions) {
  const bool is_server = library.symbol_named(ingame::kSpinCounterSymbol) != nullptr;
  for (size_t index = 0; index < code_.size(); ++index) {
    if (is_server && closes_spin_loop(code_, index) && !is_tickrecs(library, code_[index].address))
      spins_.insert(code_[index].address);
    if (is_server && needs_turn(library, code_, index)) merges_.insert(code_[index].address);
    if (!needs_stub(code_[index]) || (!runs_.empty() && index <= runs_.back().last)) continue;
    if (is_jumped_to_.empty())
      is_jumped_to_ = with_jump_targets(code_, find_entries(library, code_).is_entry);
    add_run(index);
  }
  std::vector<bool> is_taken(code_.size());
  for (const Run& run : runs_) std::fill_n(is_taken.begin() + run.first, run.count(), true);
  for (size_t index = 0, count = runs_.size(); index < count; ++index) {
    if (bytes_of(runs_[index]) < kJumpBytes) add_host(index, is_taken);
  }
  unmovable_.insert(unmovable_.end(), code_.doubtful().begin(), code_.doubtful().end());
  if (!runs_.empty() || !unmovable_.empty()) calls_ = calls_towards_results(library, code_);
}

uint64_t InstructionStubs::bytes_of(const Run& run) const {
  return code_[run.last].end() - code_[run.first].address;
}

// A call stays where it is, since unwinding goes by the address that it returns to.
bool InstructionStubs::can_join(size_t second) const {
  if (second == 0 || second == code_.size() || is_jumped_to_[second]) return false;
  const Instruction &before = code_[second - 1], &after = code_[second];
  return before.end() == after.address && before.flow != Flow::kCall && after.flow != Flow::kCall;
}

void InstructionStubs::add_run(size_t index) {
  Run run{index, index};
  while (bytes_of(run) < kJumpBytes && can_join(run.last + 1)) ++run.last;
  while (bytes_of(run) < kJumpBytes && can_join(run.first)) {
    if (runs_.empty() || runs_.back().last < run.first - 1) {
      --run.first;
    } else {
      run.first = runs_.back().first;
      runs_.pop_back();
    }
  }
  runs_.push_back(run);
}

// A run that has room only for a short jump leads to a long one. Other instructions nearby make way
// for that, by moving to a stub too.
void InstructionStubs::add_host(size_t cramped, std::vector<bool>& is_taken) {
  const size_t index = runs_[cramped].first;
  const uint64_t from = code_[index].address + kShortJumpBytes;
  const size_t end = std::min(code_.size(), index + INT8_MAX);
  for (size_t first = index - std::min<size_t>(index, INT8_MAX); first < end; ++first) {
    const uint64_t island = code_[first].address + kJumpBytes;
    if (is_taken[first] || !std::in_range<int8_t>(static_cast<int64_t>(island - from))) continue;
    // The runtime's assembly works out addresses within itself.
    const elf::Symbol* const function = library_.symbol_at(code_[first].address);
    if (function != nullptr &&
        (function->name.starts_with("tickrec_") || function->source == elf::kGatesSymbol))
      continue;
    Run host{first, first};
    while (bytes_of(host) < 2 * kJumpBytes && can_join(host.last + 1) && !is_taken[host.last + 1])
      ++host.last;
    if (bytes_of(host) < 2 * kJumpBytes) continue;
    std::fill_n(is_taken.begin() + first, host.count(), true);
    runs_[cramped].island = island;
    runs_.push_back(host);
    return;
  }
  for (size_t next = index; next <= runs_[cramped].last; ++next) {
    if (code_[next].asks != Asks::kNothing || merges_.contains(code_[next].address))
      unmovable_.push_back(code_[next].address);
  }
}

InstructionStubs::Room InstructionStubs::room_needed() const {
  const uint64_t count = std::ranges::count_if(
      code_, [this](const Instruction& instruction) { return needs_stub(instruction); });
  if (count == 0 && unmovable_.empty()) return {};
  return {kMostStubBytes * std::max<uint64_t>(count, 1),
          bytes_of_places(kMostCallsInStub * count + calls_.size())};
}

Bytes InstructionStubs::insert() const {
  const elf::Symbol* const room = library_.symbol_named(ingame::kStubsSymbol);
  const elf::Symbol* const recorder = library_.symbol_named(ingame::kRecorderSymbol);
  const elf::Section* const places = library_.section(ingame::kPlacesSection);
  if (room == nullptr || recorder == nullptr || places == nullptr)
    fail(Cause::kInvalid, "it has no room for stubs");
  Bytes image(library_.bytes());
  const auto put = [&](uint64_t address, BytesView bytes) {
    std::ranges::copy(bytes, &image[library_.from(address).data() - library_.bytes().data()]);
  };
  Assembler stubs(room->address);
  std::vector<CallSite> calls = calls_;
  for (const Run& run : runs_) {
    if (!is_unmovable(run)) put(code_[run.first].address, Bytes(bytes_of(run), kNop));
  }
  for (const Run& run : runs_) {
    if (is_unmovable(run)) continue;
    const uint64_t address = code_[run.first].address;
    Assembler jump(run.island.value_or(address));
    jump.aim(jump.jump(), stubs.here());
    put(run.island.value_or(address), jump.bytes());
    if (run.island)
      put(address, Bytes{kShortJump, static_cast<char>(*run.island - address - kShortJumpBytes)});
    write_stub(run, recorder->address, stubs, calls);
  }
  TICKREC_ASSERT(stubs.bytes().size() <= room->size);
  put(room->address, stubs.bytes());
  const Bytes table =
      table_of_places(library_, code_, std::move(calls), unmovable_.empty() ? 0 : unmovable_[0]);
  TICKREC_ASSERT(table.size() <= places->data.size());
  put(places->address, table);
  return image;
}

bool InstructionStubs::is_unmovable(const Run& run) const {
  return bytes_of(run) < kJumpBytes && !run.island;
}

void InstructionStubs::write_stub(const Run& run, uint64_t recorder, Assembler& out,
                                  std::vector<CallSite>& calls) const {
  const std::span instructions(&code_[run.first], run.count());
  for (const Instruction& instruction : instructions) {
    if (merges_.contains(instruction.address))
      out.call_with(recorder, static_cast<uint8_t>(Event::kTurn), {});
    if (instruction.target == 0) {
      write_recorded(instruction, recorder, out, calls);
    } else if (spins_.contains(instruction.address)) {
      write_spin(instruction, library_.symbol_named(ingame::kSpinCounterSymbol)->address, out);
    } else {
      out.aim(instruction.flow == Flow::kJump ? out.jump() : out.branch_like(instruction),
              instruction.target);
    }
  }
  // Only padding can follow a return in a run.
  if (std::ranges::all_of(instructions, &Instruction::goes_on))
    out.aim(out.jump(), instructions.back().end());
}

}  // namespace tickrec::marks
