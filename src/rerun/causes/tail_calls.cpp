#include "rerun/causes/tail_calls.hpp"

#include <utility>

#include "game/runtime/layout.hpp"
#include "state/types/decoder.hpp"

namespace tickrec::rerun {
namespace {

// Zero if only running it tells.
uint64_t fixed_target(const types::Decoder& decoder) {
  return !decoder.operands().empty() && decoder.operands()[0].type == X86_OP_IMM ? decoder.target()
                                                                                 : 0;
}

// A compiler moves a function's rare branches to a symbol of their own.
std::string_view function_at(const elf::File& library, uint64_t address) {
  const elf::Symbol* const symbol = library.symbol_at(address);
  return symbol != nullptr ? symbol->name.substr(0, symbol->name.find(".cold")) : "";
}

}  // namespace

void TailCalls::follow_call(uint64_t return_address) {
  const elf::Symbol* const caller = library_.symbol_at(return_address - 1);
  if (caller == nullptr || !return_addresses_.insert(return_address).second) return;
  types::Decoder decoder;
  for (uint64_t at = caller->address; at < return_address;) {
    const cs_insn* const instruction = decoder.decode(at, library_.from(at));
    if (instruction == nullptr) return;
    if (at + instruction->size == return_address && decoder.is_in(CS_GRP_CALL) &&
        (fixed_target(decoder) == 0 || follow_function(fixed_target(decoder))))
      calls_.insert(at);
    at += instruction->size;
  }
}

bool TailCalls::follow_function(uint64_t address) {
  if (address < ingame::kLibraryAddress || address >= ingame::kRuntimeAddress) return false;
  // Code with no symbol may be the one jump that a graft leaves for a function that it moved.
  const elf::Symbol* const symbol = library_.symbol_at(address);
  const bool is_named = symbol != nullptr && address - symbol->address < symbol->size;
  const uint64_t begin = is_named ? symbol->address : address;
  const uint64_t size = is_named ? symbol->size : 1;
  const auto [has_exit, is_new] = functions_.try_emplace(begin, false);
  if (!is_new) return has_exit->second;
  types::Decoder decoder;
  for (uint64_t at = begin; at < begin + size;) {
    const cs_insn* const instruction = decoder.decode(at, library_.from(at));
    if (instruction == nullptr) break;
    if (decoder.is_in(CS_GRP_JUMP) && fixed_target(decoder) - begin >= size &&
        (is_named || fixed_target(decoder) != 0)) {
      exits_.insert(at);
      has_exit->second = true;
    }
    at += instruction->size;
  }
  return has_exit->second;
}

Traps TailCalls::traps() const {
  Traps traps;
  for (const uint64_t call : calls_) traps.insert({Trap::Kind::kBreakpoint, call});
  for (const uint64_t exit : exits_) traps.insert({Trap::Kind::kBreakpoint, exit});
  if (leaving_ != 0) traps.insert({Trap::Kind::kInstruction});
  return traps;
}

void TailCalls::begin_step(const Tracee& process) {
  leaving_ = calls_.empty() ? 0 : *calls_.begin();  // It has just been called, like any function.
  notice(process);
}

void TailCalls::notice(const Tracee& process) {
  if (calls_.empty()) return;
  const user_regs_struct registers = process.registers().general;
  if (const uint64_t left = std::exchange(leaving_, 0)) {
    const std::pair<uint64_t, uint64_t> call(process.read_word(registers.rsp),
                                             registers.rsp + sizeof(void*));
    const std::string_view function = function_at(library_, left);
    if (calls_.contains(left)) {
      jumps_[call].clear();
    } else if (jumps_.contains(call) && !function.empty() &&
               function != function_at(library_, registers.rip)) {
      jumps_[call].push_back(left);
    }
    follow_function(registers.rip);
  }
  if (calls_.contains(registers.rip) || exits_.contains(registers.rip)) leaving_ = registers.rip;
}

std::span<const uint64_t> TailCalls::jumps(uint64_t return_address, uint64_t stack_pointer) const {
  const auto found = jumps_.find({return_address, stack_pointer});
  return found != jumps_.end() ? std::span(found->second) : std::span<const uint64_t>();
}

}  // namespace tickrec::rerun
