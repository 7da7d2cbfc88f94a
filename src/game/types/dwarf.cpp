#include "game/types/dwarf.hpp"

namespace tickrec::types::dwarf {

std::string_view name_of(Dwarf_Die die) {
  const char* name = dwarf_diename(&die);
  return name != nullptr ? name : "";
}

uint64_t number_of(Dwarf_Die die, unsigned attribute) {
  Dwarf_Attribute found;
  Dwarf_Word number = 0;
  dwarf_formudata(dwarf_attr_integrate(&die, attribute, &found), &number);
  return number;
}

bool has(Dwarf_Die die, unsigned attribute) { return dwarf_hasattr(&die, attribute) != 0; }
int tag_of(Dwarf_Die die) { return dwarf_tag(&die); }
Dwarf_Off offset_of(Dwarf_Die die) { return dwarf_dieoffset(&die); }

std::optional<Dwarf_Die> follow(Dwarf_Die die, unsigned attribute) {
  Dwarf_Attribute found;
  Dwarf_Die other;
  if (dwarf_formref_die(dwarf_attr(&die, attribute, &found), &other) == nullptr) return {};
  return other;
}

std::optional<Dwarf_Die> type_of(Dwarf_Die die) {
  Dwarf_Attribute found;
  Dwarf_Die type;
  if (dwarf_formref_die(dwarf_attr_integrate(&die, DW_AT_type, &found), &type) == nullptr)
    return {};
  return type;
}

std::optional<Dwarf_Die> plain_type_of(Dwarf_Die die) {
  std::optional<Dwarf_Die> type = type_of(die);
  if (!type || dwarf_peel_type(&*type, &*type) != 0) return {};
  return type;
}

bool has_const_type(Dwarf_Die die) {
  std::optional<Dwarf_Die> type = type_of(die);
  for (int depth = 0; type && depth < kDeepestNesting; ++depth, type = type_of(*type)) {
    const int tag = tag_of(*type);
    if (tag != DW_TAG_typedef && tag != DW_TAG_array_type) return tag == DW_TAG_const_type;
  }
  return false;
}

bool is_record(int tag) {
  return tag == DW_TAG_structure_type || tag == DW_TAG_class_type || tag == DW_TAG_union_type ||
         tag == DW_TAG_enumeration_type;
}

Dwarf_Addr address_of(Dwarf_Die die) {
  Dwarf_Addr address = 0;
  if (tag_of(die) == DW_TAG_subprogram) {
    Dwarf_Addr base = 0;
    Dwarf_Addr end = 0;
    return dwarf_ranges(&die, 0, &base, &address, &end) > 0 ? address : 0;
  }
  Dwarf_Attribute location;
  Dwarf_Op* operations = nullptr;
  size_t count = 0;
  if (dwarf_attr(&die, DW_AT_location, &location) == nullptr ||
      dwarf_whatform(&location) != DW_FORM_exprloc ||
      dwarf_getlocation(&location, &operations, &count) != 0 || count != 1) {
    return 0;
  }
  if (operations->atom == DW_OP_addr) return operations->number;
  if (Dwarf_Attribute indexed; operations->atom == DW_OP_addrx &&
                               dwarf_getlocation_attr(&location, operations, &indexed) == 0) {
    dwarf_formaddr(&indexed, &address);
  }
  return address;
}

std::optional<uint64_t> thread_local_offset_of(Dwarf_Die variable) {
  Dwarf_Attribute location;
  Dwarf_Op* operations = nullptr;
  size_t count = 0;
  if (dwarf_attr(&variable, DW_AT_location, &location) == nullptr ||
      dwarf_whatform(&location) != DW_FORM_exprloc ||
      dwarf_getlocation(&location, &operations, &count) != 0 || count != 2 ||
      (operations[0].atom != DW_OP_const8u && operations[0].atom != DW_OP_const4u) ||
      (operations[1].atom != DW_OP_form_tls_address &&
       operations[1].atom != DW_OP_GNU_push_tls_address)) {
    return std::nullopt;
  }
  return operations[0].number;
}

Dwarf_Die origin_of(Dwarf_Die die) {
  const Dwarf_Die abstract = follow(die, DW_AT_abstract_origin).value_or(die);
  return follow(abstract, DW_AT_specification).value_or(abstract);
}

std::vector<Dwarf_Die> children_of(Dwarf_Die parent, int tag) {
  std::vector<Dwarf_Die> children;
  for_each_child(parent, [&](Dwarf_Die child) {
    if (tag_of(child) == tag) children.push_back(child);
  });
  return children;
}

std::optional<Dwarf_Die> member_named(Dwarf_Die record, std::string_view name, int depth) {
  for (const Dwarf_Die member : children_of(record, DW_TAG_member)) {
    if (name_of(member) == name) return member;
  }
  const std::vector<Dwarf_Die> bases = children_of(record, DW_TAG_inheritance);
  const std::optional<Dwarf_Die> base = bases.empty() ? std::nullopt : plain_type_of(bases.front());
  return base && depth < kDeepestNesting ? member_named(*base, name, depth + 1) : std::nullopt;
}

std::optional<uint64_t> offset_of_member(Dwarf_Die record, std::string_view name, int depth) {
  for (const Dwarf_Die member : children_of(record, DW_TAG_member)) {
    if (name_of(member) == name) return number_of(member, DW_AT_data_member_location);
  }
  for (const Dwarf_Die base : children_of(record, DW_TAG_inheritance)) {
    const std::optional<Dwarf_Die> type = plain_type_of(base);
    if (!type || depth == kDeepestNesting) continue;
    if (const std::optional<uint64_t> offset = offset_of_member(*type, name, depth + 1))
      return number_of(base, DW_AT_data_member_location) + *offset;
  }
  return std::nullopt;
}

}  // namespace tickrec::types::dwarf
