// Tells a library's code from the tables that assembly puts among it. Code is replaced and data
// stays, so a mistake either way would be a fault, and what is in doubt is refused.
#include <algorithm>
#include <functional>
#include <span>

#include "base/error.hpp"
#include "game/instrument/tracer.hpp"
#include "game/runtime/instructions.hpp"

namespace tickrec::marks {
namespace {

using Flow = Instruction::Flow;

bool makes_sense(std::span<const Instruction> part) {
  const auto last = std::find_if(part.rbegin(), part.rend(), [](const Instruction& one) {
    return !one.is_padding && one.bytes != "\xcc";
  });
  return last != part.rend() && !last->goes_on() &&
         std::none_of(std::next(last), part.rend(), std::mem_fn(&Instruction::is_odd));
}

// Whether bytes outside the known code make sense as code on every path, and would then do what
// only the marked copy may.
bool may_need_marks(const elf::File& library, const Code& known, uint64_t start) {
  bool needs_marks = false;
  std::set<uint64_t> seen;
  for (std::vector<uint64_t> ways{start}; !ways.empty();) {
    const uint64_t next = ways.back();
    ways.pop_back();
    if (!seen.insert(next).second) continue;
    if (!known.contains(next)) return false;
    if (known.find(next)) {
      needs_marks = true;
      continue;
    }
    try {
      const Instruction one = decode(next, library.from(next));
      if (one.is_odd || (one.goes_on() && known.functions().contains(one.end()))) return false;
      needs_marks |= one.store.kind != Store::Kind::kNone || one.flow == Flow::kCall ||
                     one.stack_store.kind != Store::Kind::kNone || one.may_change_stacks ||
                     (one.writes & set_of(kR11)) != 0;
      if (one.target != 0) ways.push_back(one.target);
      if (one.goes_on() && one.flow != Flow::kCall) ways.push_back(one.end());
    } catch (const Error&) {
      return false;
    }
  }
  return needs_marks;
}

}  // namespace

// A spin loop's stub names the loop only for unwinding: see Assembler::call_as_if_at().
bool Code::points_inside(const Instruction& one) const {
  if (!contains(one.operand_target) || !one.takes_address) return contains(one.operand_target);
  const std::optional<size_t> next = find(one.end());
  return !functions_.contains(one.operand_target) &&
         !(next && instructions_[*next].target == spin_counter_);
}

std::span<const Instruction> Code::part_around(uint64_t address) const {
  const auto next = parts_.upper_bound(address);
  return {instructions_.data() + count_before(*std::prev(next)),
          instructions_.data() + count_before(*next)};
}

// Each part is decoded from its start. Returns those that fail.
std::set<uint64_t> Code::decode_parts(const elf::File& library) {
  std::set<uint64_t> failed;
  parts_.insert({segment_.address, segment_.address + segment_.data.size()});
  for (const elf::Section& section : library.sections()) {
    if (!contains(section.address)) continue;
    const uint64_t end = section.address + section.data.size();
    parts_.insert(end);
    for (auto part = parts_.insert(section.address).first; *part < end; ++part) {
      const auto function = functions_.upper_bound(*part);
      const BytesView bytes = section.data.substr(
          0, (function != functions_.end() ? *function : end) - section.address);
      try {
        uint64_t next = *part;
        for (; next < *std::next(part); next = instructions_.back().end())
          instructions_.push_back(decode(next, bytes.substr(next - section.address)));
        // A jump to a stub may reach into the padding after its function.
        parts_.erase(std::next(part), parts_.lower_bound(next));
        parts_.insert(next);
      } catch (const Error&) {
        failed.insert(*part);
      }
    }
  }
  return failed;
}

std::set<uint64_t> Code::parts_with_data(const std::set<uint64_t>& undecoded) const {
  std::set<uint64_t> parts = undecoded;
  for (const auto& [object, size] : objects_) parts.insert(part_of(object));
  for (const Instruction& one : instructions_) {
    const uint64_t operand = one.operand_target;
    const bool strays = one.target != 0 && !find(one.target);
    if (!one.is_odd && !strays && !points_inside(one)) continue;
    const uint64_t part = part_of(one.address);
    if (strays || (one.is_odd && !functions_.contains(part) && !makes_sense(part_around(part))))
      parts.insert(part);
    if (strays && contains(one.target) && !undecoded.contains(part))
      parts.insert(part_of(one.target));
    if (points_inside(one) && !(one.takes_address && makes_sense(part_around(operand))))
      parts.insert(part_of(operand));
  }
  return parts;
}

void Code::decode_whole(const elf::File& library) {
  if (const elf::Symbol* counter = library.symbol_named(ingame::kSpinCounterSymbol))
    spin_counter_ = counter->address;
  const std::set<uint64_t> undecoded = decode_parts(library);
  index_instructions();
  const std::set<uint64_t> traced = parts_with_data(undecoded);
  if (!traced.empty()) {
    std::erase_if(instructions_,
                  [&](const Instruction& one) { return traced.contains(part_of(one.address)); });
    index_instructions();
    Tracer tracer(library, *this);
    add_instructions(tracer.trace());
  }
  for (const Instruction& instruction : instructions_) {
    if (instruction.target != 0) index_of(instruction.target);
  }
  find_unfollowed(traced);
  require_data_between(library);
}

// A function that has the address of a place in itself may add to it, and jump there.
void Code::find_unfollowed(std::set<uint64_t> parts) {
  for (const Instruction& one : instructions_) {
    if (points_inside(one)) parts.insert(part_of(one.operand_target));
  }
  for (const uint64_t start : parts) {
    RegisterSet written = 0, jumped_by = 0;
    bool has_unknown = false;
    for (const Instruction& one : part_around(start)) {
      written |= one.writes;
      jumped_by |= one.jumps_by_register ? one.reads : 0;
      has_unknown |= one.flow == Flow::kUnknown;
    }
    if (has_unknown || (written & jumped_by) != 0) unfollowed_.insert(start);
  }
}

// What is no instruction stays as it is, so it must be data, or code that needs no mark.
void Code::require_data_between(const elf::File& library) const {
  const auto check = [&](uint64_t address) {
    const auto object = objects_.lower_bound(address);
    const bool is_within_object = object != objects_.begin() &&
                                  address - std::prev(object)->first < std::prev(object)->second;
    if (contains(address) && covering(address) == nullptr && !is_within_object &&
        !unfollowed_.contains(part_of(address)) && may_need_marks(library, *this, address)) {
      fail(Cause::kRefused, "what lies at {:#x} may be code or data", address);
    }
  };
  for (const uint64_t pointer : stored_pointers_) check(pointer);
  for (const Instruction& one : instructions_) {
    if (one.flow == Flow::kCall) check(one.end());
    if (one.takes_address) {
      check(one.operand_target);
    } else if (contains(one.operand_target) && covering(one.operand_target) != nullptr) {
      fail(Cause::kRefused, "its code at {:#x} reads an instruction", one.address);
    }
  }
}

}  // namespace tickrec::marks
