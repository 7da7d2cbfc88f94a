#include "game/instrument/instructions.hpp"

#include <elf.h>

#include <algorithm>
#include <bit>
#include <map>

#include "base/error.hpp"
#include "game/instrument/tracer.hpp"

namespace tickrec::marks {
namespace {

constexpr uint64_t kStretchBytes = 64;
constexpr uint64_t kShortInstructionBytes = 3;  // Compilers' have 4 on average.

elf::Segment code_segment(const elf::File& library, Code::Extent extent) {
  const auto count = std::ranges::count(library.segments(), true, &elf::Segment::is_code);
  if (count == 0 || (count > 1 && extent == Code::Extent::kWhole))
    fail(Cause::kRefused, "its code is not in one segment");
  return *std::ranges::find(library.segments(), true, &elf::Segment::is_code);
}

template <typename Row>
void for_each_row(const elf::File& library, uint32_t type, const auto& visit) {
  for (const elf::Section& section : library.sections()) {
    if (section.type != type) continue;
    for (ByteReader in(section.data); !in.done();) visit(in.fixed<Row>());
  }
}

}  // namespace

Code::Code(const elf::File& library, Extent extent)
    : extent_(extent), segment_(code_segment(library, extent)) {
  read_symbols_and_pointers(library);
  instructions_.reserve(segment_.data.size() / kShortInstructionBytes);
  if (is_whole()) {
    decode_whole(library);
  } else {
    decode_functions(library);
    index_instructions();
    add_unsized(library);
  }
}

void Code::index_instructions() {
  stretches_.assign(segment_.data.size() / kStretchBytes + 1, {});
  for (uint64_t least = 0; const Instruction& instruction : instructions_) {
    const uint64_t offset = instruction.address - segment_.address;
    if (offset < least || !contains(instruction.address)) return stretches_.clear();
    stretches_[offset / kStretchBytes].starts |= uint64_t{1} << offset % kStretchBytes;
    least = offset + 1;
  }
  for (uint64_t count = 0; Stretch & stretch : stretches_) {
    stretch.earlier = count;
    count += std::popcount(stretch.starts);
  }
}

size_t Code::count_before(uint64_t address) const {
  if (stretches_.empty())
    return std::ranges::lower_bound(instructions_, address, {}, &Instruction::address) - begin();
  if (!contains(address)) return address < segment_.address ? 0 : size();
  const uint64_t offset = address - segment_.address;
  const auto [starts, earlier] = stretches_[offset / kStretchBytes];
  return earlier + std::popcount(starts & ((uint64_t{1} << offset % kStretchBytes) - 1));
}

const Instruction* Code::covering(uint64_t address) const {
  const size_t after = count_before(address + 1);
  return after > 0 && address < instructions_[after - 1].end() ? &instructions_[after - 1]
                                                               : nullptr;
}

void Code::add_instructions(const std::map<uint64_t, Instruction>& more) {
  for (const auto& [address, instruction] : more) instructions_.push_back(instruction);
  std::ranges::inplace_merge(instructions_, instructions_.end() - std::ssize(more), {},
                             &Instruction::address);
  index_instructions();
}

void Code::read_symbols_and_pointers(const elf::File& library) {
  for_each_row<Elf64_Sym>(library, SHT_SYMTAB, [&](const Elf64_Sym& symbol) {
    if (!contains(symbol.st_value)) return;
    const int type = ELF64_ST_TYPE(symbol.st_info);
    if (type == STT_OBJECT) objects_[symbol.st_value] = symbol.st_size;
    if (type != STT_FUNC && type != STT_GNU_IFUNC) return;
    functions_.insert(symbol.st_value);
    parts_.insert({symbol.st_value, symbol.st_value + symbol.st_size});
  });
  for_each_row<Elf64_Rela>(library, SHT_RELA, [&](const Elf64_Rela& relocation) {
    if (contains(relocation.r_offset) && is_whole())
      fail(Cause::kRefused, "its code changes as it loads");
    if (contains(relocation.r_addend)) stored_pointers_.push_back(relocation.r_addend);
  });
  for (const uint64_t word : library.relocated_words()) {  // A packed one has no addend.
    uint64_t pointer = 0;
    library.from(word).copy(reinterpret_cast<char*>(&pointer), sizeof pointer);
    if (contains(pointer)) stored_pointers_.push_back(pointer);
  }
}

uint64_t Code::part_of(uint64_t address) const { return *std::prev(parts_.upper_bound(address)); }

std::pair<size_t, size_t> Code::function_around(size_t index) const {
  const std::span part = part_around(instructions_[index].address);
  const size_t first = part.data() - instructions_.data();
  return {first, first + part.size()};
}

void Code::put_stacks_in_world() {
  has_stacks_in_world_ = true;
  for (Instruction& instruction : instructions_) {
    if (instruction.store.kind == Store::Kind::kNone) instruction.store = instruction.stack_store;
    instruction.may_change_stacks = false;
  }
}

void Code::decode_functions(const elf::File& library) {
  for (const elf::Symbol& function : library.symbols()) {
    if (function.kind != elf::Symbol::Kind::kFunction || !contains(function.address) ||
        (!instructions_.empty() && function.address < instructions_.back().end())) {
      continue;
    }
    const size_t earlier = instructions_.size();
    const uint64_t end = function.address + function.size;
    uint64_t next = function.address;
    try {
      for (; next < end || library.symbol_at(next) == nullptr; next = instructions_.back().end()) {
        const Instruction instruction = decode(next, library.from(next));
        if (next >= end && !instruction.is_padding) break;
        instructions_.push_back(instruction);
      }
    } catch (const Error&) {
      if (next < end) instructions_.resize(earlier);
    }
  }
}

// Most games' is only the linker's and the runtime's, and is better left alone.
void Code::add_unsized(const elf::File& library) {
  Tracer tracer(library, *this);
  const std::map<uint64_t, Instruction> unsized = tracer.trace();
  doubtful_ = tracer.doubtful();
  if (std::ranges::all_of(unsized,
                          [](const auto& one) { return one.second.asks == Asks::kNothing; }))
    return;
  add_instructions(unsized);
}

std::optional<size_t> Code::find(uint64_t address) const {
  const size_t index = count_before(address);
  return index < count_before(address + 1) ? std::optional(index) : std::nullopt;
}

size_t Code::index_of(uint64_t address) const {
  const std::optional<size_t> index = find(address);
  if (!index) fail(Cause::kRefused, "it may jump to {:#x}, where no instruction starts", address);
  return *index;
}

}  // namespace tickrec::marks
