#include "game/instrument/instructions.hpp"

#include <elf.h>

#include <algorithm>
#include <map>

#include "base/error.hpp"
#include "game/instrument/tracer.hpp"

namespace tickrec::marks {
namespace {

constexpr uint64_t kStretchBytes = 16;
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
  firsts_.clear();
  for (uint32_t index = 0; index < instructions_.size(); ++index) {
    const uint64_t address = instructions_[index].address;
    if (contains(address)) firsts_.resize((address - segment_.address) / kStretchBytes + 1, index);
  }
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
  for (const auto& [address, instruction] : unsized) instructions_.push_back(instruction);
  std::ranges::sort(instructions_, {}, &Instruction::address);
  index_instructions();
}

std::optional<size_t> Code::find(uint64_t address) const {
  if (const uint64_t stretch = (address - segment_.address) / kStretchBytes;
      stretch < firsts_.size()) {
    for (size_t index = firsts_[stretch]; index < size() && (*this)[index].address <= address;
         ++index) {
      if ((*this)[index].address == address) return index;
    }
  }
  const auto found = std::ranges::lower_bound(instructions_, address, {}, &Instruction::address);
  if (found == end() || found->address != address) return std::nullopt;
  return found - begin();
}

size_t Code::index_of(uint64_t address) const {
  const std::optional<size_t> index = find(address);
  if (!index) fail(Cause::kRefused, "it may jump to {:#x}, where no instruction starts", address);
  return *index;
}

}  // namespace tickrec::marks
