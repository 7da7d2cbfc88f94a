// Questions about one entry of a library's debug information.
#pragma once

#include <dwarf.h>
#include <elfutils/libdw.h>

#include <array>
#include <optional>
#include <string_view>
#include <vector>

namespace tickrec::types::dwarf {

// Damaged debug information can make a type contain itself, so every walk is bounded.
constexpr int kDeepestNesting = 100;

// Empty, or zero, if it has none.
std::string_view name_of(Dwarf_Die die);
std::string_view linkage_name_of(Dwarf_Die die);
uint64_t number_of(Dwarf_Die die, unsigned attribute);
bool has(Dwarf_Die die, unsigned attribute);
int tag_of(Dwarf_Die die);
Dwarf_Off offset_of(Dwarf_Die die);
std::optional<Dwarf_Die> follow(Dwarf_Die die, unsigned attribute);

std::optional<Dwarf_Die> type_of(Dwarf_Die die);
// Without typedefs and qualifiers.
std::optional<Dwarf_Die> plain_type_of(Dwarf_Die die);
// Whether the type of a variable, or what a pointer points to, is const.
bool has_const_type(Dwarf_Die die);
// A struct, class, union or enum.
bool is_record(int tag);
// Of a variable or a function. Zero if it has no fixed address.
Dwarf_Addr address_of(Dwarf_Die die);
// How far below a vtable's functions it keeps the way to that base.
std::optional<uint64_t> vtable_slot_of(Dwarf_Die virtual_base);
// Clang keeps an integer that only ever has two values as a flag.
struct Flag {
  Dwarf_Addr address;
  std::array<int64_t, 2> values;  // If it is clear, and if it is set.
};
std::optional<Flag> flag_of(Dwarf_Die variable);
// Its place among the thread_local variables, if it is one.
std::optional<uint64_t> thread_local_offset_of(Dwarf_Die variable);
// The declaration that a function's or a class's definition completes, or else the entry itself.
Dwarf_Die origin_of(Dwarf_Die die);

template <typename Visit>
void for_each_child(Dwarf_Die parent, const Visit& visit) {
  Dwarf_Die child;
  for (int end = dwarf_child(&parent, &child); end == 0; end = dwarf_siblingof(&child, &child)) {
    visit(child);
  }
}

std::vector<Dwarf_Die> children_of(Dwarf_Die parent, int tag);
// A class's data member or a base's, however deep among its bases.
std::optional<Dwarf_Die> member_named(Dwarf_Die record, std::string_view name, int depth = 0);
// Where that member is, through whichever of the bases has it.
std::optional<uint64_t> offset_of_member(Dwarf_Die record, std::string_view name, int depth = 0);

}  // namespace tickrec::types::dwarf
