#pragma once

#include <deque>
#include <functional>

#include "state/types/debug_index.hpp"
#include "state/types/type.hpp"

namespace tickrec::types {

// Makes Types of the entries of debug information. What it cannot make sense of is opaque.
class TypeReader {
 public:
  // The types that it has made, so that a later one gives the very same.
  struct Known {
    std::unordered_map<Dwarf_Off, const Type*> by_entry;  // But for those of the next.
    std::map<std::string, const Type*> by_declaration;
  };

  TypeReader(const elf::File& library, const DebugIndex& index, std::deque<Type>& types,
             Known known);

  const Type& read(Dwarf_Die type);
  // Of a variable, a member or a parameter. Null for void.
  const Type* read_type_of(Dwarf_Die entry);
  // Reads what the types so far point to. Until then they lack those elements.
  void finish();
  Known known() const;

 private:
  Dwarf_Die definition_of(Dwarf_Die type);
  void fill(Type& type, Dwarf_Die entry);
  void fill_number(Type& type, Dwarf_Die entry);
  void fill_enum(Type& type, Dwarf_Die entry);
  void fill_array(Type& type, Dwarf_Die entry);
  void fill_record(Type& type, Dwarf_Die entry);
  bool add_member(Type& record, Dwarf_Die member);
  void point_to(Type& pointer, Dwarf_Die entry);

  // In standard_types.cpp. False if its members say all that there is to say.
  bool fill_standard(Type& type, Dwarf_Die entry);
  bool is_known_abseil_table(Dwarf_Die entry) const;
  bool fill_variant(Type& type, Dwarf_Die entry);
  void fill_elements(Type& container, Dwarf_Die first, std::optional<Dwarf_Die> value);
  const Type& fitted(const Type* type, uint64_t room);
  const Type& pair_of(const Type& first, const Type& second, std::optional<Dwarf_Die> pair);

  const DebugIndex& index_;
  const bool knows_lua_;
  std::deque<Type>& types_;
  std::unordered_map<Dwarf_Off, const Type*> by_entry_;
  std::unordered_map<std::string_view, std::optional<Dwarf_Die>> definitions_;  // By name.
  std::unordered_map<Dwarf_Off, Dwarf_Die> namesakes_;  // By declaration, if those differ.
  std::map<std::string, const Type*> by_declaration_;   // Each source file repeats its headers'.
  std::vector<std::function<void()>> unfinished_;
  int depth_ = 0;
};

}  // namespace tickrec::types
