#include "game/instrument/entries.hpp"

#include <elf.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "game/instrument/landing_pads.hpp"
#include "game/runtime/instructions.hpp"

namespace tickrec::marks {
namespace {

template <typename Row>
void for_each_row(const elf::File& library, uint32_t type, const auto& visit) {
  for (const elf::Section& section : library.sections()) {
    if (section.type != type) continue;
    for (ByteReader in(section.data); !in.done();) visit(in.fixed<Row>());
  }
}

// Every function counts, since a hand-over can give the world a pointer to any of them.
std::set<uint64_t> functions_of(const elf::File& library, const Code& code) {
  std::set<uint64_t> functions;
  for_each_row<Elf64_Sym>(library, SHT_SYMTAB, [&](const Elf64_Sym& symbol) {
    if (!code.contains(symbol.st_value)) return;
    const int type = ELF64_ST_TYPE(symbol.st_info);
    if (type == STT_OBJECT && code.is_whole())
      fail(Cause::kRefused, "its code has data at {:#x}", symbol.st_value);
    if (type == STT_FUNC || type == STT_GNU_IFUNC) functions.insert(symbol.st_value);
  });
  return functions;
}

// Any constant whose address is taken may be a table of distances from itself to the code. It is
// read for as long as it looks like one. A case that cannot happen may lead to a section's end.
void follow_jump_table(const elf::File& library, const Code& code, uint64_t table,
                       std::vector<bool>& is_entry) {
  for (ByteReader in(library.from(table)); in.rest().size() >= sizeof(int32_t);) {
    const uint64_t address = table + in.fixed<int32_t>();
    if (const std::optional<size_t> index = code.find(address)) {
      is_entry[*index] = true;
    } else if ((code.is_whole() || !code.contains(address)) &&
               std::ranges::none_of(library.sections(), [&](const elf::Section& section) {
                 return code.contains(section.address) &&
                        section.address + section.data.size() == address;
               })) {
      return;
    }
  }
}

// What no instruction leads to must be reached in some other way.
void add_the_unreached(const Code& code, std::vector<bool>& is_entry) {
  std::vector<bool> is_reached = with_jump_targets(code, is_entry);
  for (size_t index = 0; index < code.size(); ++index) {
    if (!is_reached[index] && code[index].is_padding) continue;
    if (!is_reached[index]) is_entry[index] = true;
    if (code[index].goes_on() && index + 1 < code.size()) is_reached[index + 1] = true;
  }
}

}  // namespace

std::vector<bool> find_entries(const elf::File& library, const Code& code) {
  std::vector<bool> is_entry(code.size());
  const auto add = [&](uint64_t address) {
    if (code.is_whole() || code.find(address)) is_entry[code.index_of(address)] = true;
  };

  const std::set<uint64_t> functions = functions_of(library, code);
  for (const uint64_t function : functions) add(function);
  try {
    for (const uint64_t pad : landing_pads(library)) add(pad);
  } catch (const Error&) {
    if (code.is_whole()) throw;  // Hardly any follows an instruction that goes on to it.
  }
  for_each_row<Elf64_Rela>(library, SHT_RELA, [&](const Elf64_Rela& relocation) {
    if (code.contains(relocation.r_offset) && code.is_whole())
      fail(Cause::kRefused, "its code changes as it loads");
    if (code.contains(relocation.r_addend)) add(relocation.r_addend);
  });
  for (const uint64_t word : library.relocated_words()) {  // A packed one has no addend.
    uint64_t pointer = 0;
    library.from(word).copy(reinterpret_cast<char*>(&pointer), sizeof pointer);
    if (code.contains(pointer)) add(pointer);
  }
  // That address is only for unwinding: see Assembler::call_as_if_at().
  const elf::Symbol* const counter = library.symbol_named(ingame::kSpinCounterSymbol);
  const auto names_a_spin_loop = [&](const Instruction& instruction) {
    const std::optional<size_t> next = code.find(instruction.end());
    return counter != nullptr && next && code[*next].target == counter->address;
  };
  for (const Instruction& instruction : code) {
    const uint64_t target = instruction.operand_target;
    if (instruction.flow == Instruction::Flow::kCall) {
      if (const std::optional<size_t> next = code.find(instruction.end())) is_entry[*next] = true;
    }
    if (!code.is_whole()) {
      add(target);
    } else if (code.contains(target) && !names_a_spin_loop(instruction) &&
               !(instruction.takes_address && functions.contains(target))) {
      fail(Cause::kRefused, "its code at {:#x} refers to the inside of a function",
           instruction.address);
    }
    if (instruction.takes_address && !code.contains(target))
      follow_jump_table(library, code, target, is_entry);
  }
  add_the_unreached(code, is_entry);
  return is_entry;
}

std::vector<bool> with_jump_targets(const Code& code, std::vector<bool> is_entry) {
  for (const Instruction& instruction : code) {
    if (const std::optional<size_t> target = code.find(instruction.target))
      is_entry[*target] = true;
  }
  return is_entry;
}

}  // namespace tickrec::marks
