#include "game/instrument/entries.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "game/instrument/landing_pads.hpp"

namespace tickrec::marks {
namespace {

// Any constant whose address is taken may be a table of distances from itself to the code. It is
// read for as long as it looks like one. A case that cannot happen may lead to a section's end.
template <typename Distance>
void follow_jump_table(const elf::File& library, const Code& code, uint64_t table,
                       const auto& add_case) {
  for (ByteReader in(library.from(table)); in.rest().size() >= sizeof(Distance);) {
    const uint64_t address = table + in.fixed<Distance>();
    if (const std::optional<size_t> index = code.find(address)) {
      add_case(*index);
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
void add_the_unreached(const Code& code, Entries& entries) {
  std::vector<bool> is_reached = with_jump_targets(code, entries.is_entry);
  for (size_t index = 0; index < code.size(); ++index) {
    if (!is_reached[index] && code[index].is_padding) continue;
    if (!is_reached[index]) entries.is_entry[index] = entries.is_callee[index] = true;
    if (code[index].goes_on() && index + 1 < code.size()) is_reached[index + 1] = true;
  }
}

// A compiler names the rarely run part of a function as a function, but only jumps to it.
bool is_cold_part(const elf::File& library, uint64_t address) {
  const elf::Symbol* const symbol = library.symbol_at(address);
  return symbol != nullptr && symbol->name.find(".cold") != std::string_view::npos;
}

}  // namespace

Entries find_entries(const elf::File& library, const Code& code) {
  Entries entries{std::vector<bool>(code.size()), std::vector<bool>(code.size())};
  // It may point to data.
  const auto add_pointer = [&](uint64_t address) {
    if (const std::optional<size_t> index = code.find(address)) {
      entries.is_entry[*index] = true;
      entries.is_callee[*index] = !is_cold_part(library, address);
    }
  };

  // Every function counts, since a hand-over can give the world a pointer to any of them.
  for (const uint64_t function : code.functions()) {
    if (code.is_whole()) code.index_of(function);
    add_pointer(function);
  }
  try {
    for (const uint64_t pad : landing_pads(library)) {
      if (code.is_whole() || code.find(pad)) entries.is_entry[code.index_of(pad)] = true;
    }
  } catch (const Error&) {
    if (code.is_whole()) throw;  // Hardly any follows an instruction that goes on to it.
  }
  for (const uint64_t pointer : code.stored_pointers()) add_pointer(pointer);
  for (const Instruction& instruction : code) {
    const uint64_t target = instruction.operand_target;
    if (instruction.flow == Instruction::Flow::kCall) {
      if (const auto next = code.find(instruction.end())) entries.is_entry[*next] = true;
      if (const auto callee = code.find(instruction.target)) entries.is_callee[*callee] = true;
    }
    if (code.contains(target)) {
      add_pointer(target);
      if (const auto index = code.find(target);
          index && library.symbol_at(target) != library.symbol_at(instruction.address))
        entries.known_elsewhere.insert(*index);
    } else if (instruction.takes_address) {
      const auto add_case = [&](size_t index) {
        entries.is_entry[index] = true;
        // Any other is from reading on past the table's end.
        if (is_cold_part(library, code[index].address)) entries.known_elsewhere.insert(index);
      };
      follow_jump_table<int32_t>(library, code, target, add_case);
      follow_jump_table<int64_t>(library, code, target, add_case);  // Of -mcmodel=large.
    }
  }
  add_the_unreached(code, entries);
  return entries;
}

std::vector<bool> with_jump_targets(const Code& code, std::vector<bool> is_entry) {
  for (const Instruction& instruction : code) {
    if (const std::optional<size_t> target = code.find(instruction.target))
      is_entry[*target] = true;
  }
  return is_entry;
}

}  // namespace tickrec::marks
