// Questions about one entry of a library's debug information.
#pragma once

#include <dwarf.h>
#include <elfutils/libdw.h>

#include <optional>
#include <string>

namespace tickrec::types::dwarf {

// Damaged debug information can make a type contain itself, so every walk is bounded.
constexpr int kDeepestNesting = 64;

// Empty, or zero, if it has none.
std::string_view name_of(Dwarf_Die& die);
uint64_t number_of(Dwarf_Die& die, unsigned attribute);

std::optional<Dwarf_Die> type_of(Dwarf_Die& die);
// Without typedefs and qualifiers.
std::optional<Dwarf_Die> plain_type_of(Dwarf_Die& die);
// The name of a member's or variable's type, enough to tell whether that type has changed.
std::string type_name_of(Dwarf_Die& die);
// The struct that a pointer, or each of an array of them, points to. Empty for anything else.
std::string_view pointee_of(Dwarf_Die& die);
// A struct, class, union or enum.
bool is_record(int tag);

bool is_const(Dwarf_Die variable);
// Whether it holds a pointer through which the game can write, even if it is itself const.
bool leads_to_state(Dwarf_Die& variable);
bool is_integer(Dwarf_Die& variable);
// Zero unless it is an array, or a std::array. A row of a matrix is all of its later dimensions.
uint64_t row_bytes_of(Dwarf_Die& variable);
// Zero if it has no fixed address.
Dwarf_Addr address_of(Dwarf_Die& variable);

template <typename Visit>
void for_each_child(Dwarf_Die& parent, const Visit& visit) {
  Dwarf_Die child;
  for (int end = dwarf_child(&parent, &child); end == 0; end = dwarf_siblingof(&child, &child)) {
    visit(child);
  }
}

}  // namespace tickrec::types::dwarf
