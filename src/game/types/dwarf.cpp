#include "game/types/dwarf.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "game/types/type_names.hpp"

namespace tickrec::types::dwarf {
namespace {

constexpr int kMostTypesWalked = 256;

// "Coin::*" or "(Coin::*)()", much as the name of a template spells it.
std::string name_of_member_pointer(Dwarf_Die& pointer) {
  Dwarf_Attribute found;
  Dwarf_Die owner;
  std::optional<Dwarf_Die> member = plain_type_of(pointer);
  if (!member ||
      dwarf_formref_die(dwarf_attr(&pointer, DW_AT_containing_type, &found), &owner) == nullptr) {
    return "*";
  }
  const bool is_method = dwarf_tag(&*member) == DW_TAG_subroutine_type;
  return is_method ? fmt::format("({}::*)()", name_of(owner))
                   : fmt::format("{}::*", name_of(owner));
}

std::string spell_type_of(Dwarf_Die& die, int& types_left) {
  std::optional<Dwarf_Die> type = plain_type_of(die);
  if (!type || types_left-- <= 0) return "";
  const int tag = dwarf_tag(&*type);
  if (tag == DW_TAG_array_type) {
    Dwarf_Word bytes = 0;
    dwarf_aggregate_size(&*type, &bytes);
    return fmt::format("{}[{} bytes in rows of {}]", spell_type_of(*type, types_left), bytes,
                       row_bytes_of(die));
  }
  if (tag == DW_TAG_base_type) {
    return fmt::format("{} bytes in encoding {}", dwarf_bytesize(&*type),
                       number_of(*type, DW_AT_encoding));
  }
  if (tag == DW_TAG_ptr_to_member_type) return name_of_member_pointer(*type);
  if (tag == DW_TAG_reference_type) return "&";
  if (!is_record(tag)) {
    std::optional<Dwarf_Die> target = plain_type_of(*type);
    const bool is_to_number =
        target && dwarf_tag(&*target) == DW_TAG_base_type && dwarf_bytesize(&*target) > 1;
    return is_to_number ? spell_type_of(*type, types_left) + "*" : "*";
  }
  if (!name_of(*type).empty()) return without_places(std::string(name_of(*type)));
  std::string members = "{";
  for_each_child(*type, [&](Dwarf_Die& member) {
    members += fmt::format("{} {};", spell_type_of(member, types_left), name_of(member));
  });
  return members + '}';
}

bool leads_to_state(Dwarf_Die& die, int& types_left);

// `pointer` is a pointer's type, or a smart pointer's parameter.
bool points_to_state(Dwarf_Die& pointer, int& types_left) {
  std::optional<Dwarf_Die> target = plain_type_of(pointer);
  if (target && dwarf_tag(&*target) == DW_TAG_subroutine_type) return false;
  return !is_const(pointer) || leads_to_state(pointer, types_left);
}

bool leads_to_state(Dwarf_Die& die, int& types_left) {
  std::optional<Dwarf_Die> type = plain_type_of(die);
  if (!type || types_left-- <= 0) return false;
  const int tag = dwarf_tag(&*type);
  if (tag == DW_TAG_pointer_type || tag == DW_TAG_reference_type)
    return points_to_state(*type, types_left);
  if (tag == DW_TAG_array_type) return leads_to_state(*type, types_left);

  // A standard container is as constant as its elements, whatever pointers it is made of. gcc does
  // not list a tuple's.
  const char* const file = is_record(tag) ? dwarf_decl_file(&*type) : nullptr;
  const std::string_view name = short_name(name_of(*type));
  const bool is_standard = file != nullptr && std::strstr(file, "/c++/") != nullptr &&
                           name != "tuple" && name != "_Tuple_impl";
  bool is_pointer = name == "unique_ptr" || name == "shared_ptr" || name == "span";
  bool found = false;
  for_each_child(*type, [&](Dwarf_Die& part) {
    const int kind = dwarf_tag(&part);
    const bool is_field = (kind == DW_TAG_member || kind == DW_TAG_inheritance) &&
                          dwarf_hasattr(&part, DW_AT_artificial) == 0 &&
                          dwarf_hasattr(&part, DW_AT_declaration) == 0;
    if (found || !(is_standard ? kind == DW_TAG_template_type_parameter : is_field)) return;
    found = is_standard && std::exchange(is_pointer, false) ? points_to_state(part, types_left)
                                                            : leads_to_state(part, types_left);
  });
  return found;
}

}  // namespace

std::string_view name_of(Dwarf_Die& die) {
  const char* name = dwarf_diename(&die);
  return name != nullptr ? name : "";
}

uint64_t number_of(Dwarf_Die& die, unsigned attribute) {
  Dwarf_Attribute found;
  Dwarf_Word number = 0;
  dwarf_formudata(dwarf_attr_integrate(&die, attribute, &found), &number);
  return number;
}

std::optional<Dwarf_Die> type_of(Dwarf_Die& die) {
  Dwarf_Attribute found;
  Dwarf_Die type;
  if (dwarf_formref_die(dwarf_attr_integrate(&die, DW_AT_type, &found), &type) == nullptr)
    return {};
  return type;
}

std::optional<Dwarf_Die> plain_type_of(Dwarf_Die& die) {
  std::optional<Dwarf_Die> type = type_of(die);
  if (!type || dwarf_peel_type(&*type, &*type) != 0) return {};
  return type;
}

bool is_record(int tag) {
  return tag == DW_TAG_structure_type || tag == DW_TAG_class_type || tag == DW_TAG_union_type ||
         tag == DW_TAG_enumeration_type;
}

std::string type_name_of(Dwarf_Die& die) {
  int types_left = kMostTypesWalked;
  return spell_type_of(die, types_left);
}

std::string_view pointee_of(Dwarf_Die& die) {
  bool is_pointer = false;
  std::optional<Dwarf_Die> type = plain_type_of(die);
  for (int depth = 0; type && depth < kDeepestNesting; ++depth, type = plain_type_of(*type)) {
    const int tag = dwarf_tag(&*type);
    if (tag == DW_TAG_array_type) continue;
    if (tag != DW_TAG_pointer_type && tag != DW_TAG_reference_type)
      return is_pointer && is_record(tag) ? name_of(*type) : "";
    if (std::exchange(is_pointer, true)) break;
  }
  return "";
}

bool is_const(Dwarf_Die variable) {
  std::optional<Dwarf_Die> type = type_of(variable);
  for (int depth = 0; type && depth < kDeepestNesting; ++depth, type = type_of(*type)) {
    const int tag = dwarf_tag(&*type);
    if (tag != DW_TAG_typedef && tag != DW_TAG_array_type) return tag == DW_TAG_const_type;
  }
  return false;
}

bool leads_to_state(Dwarf_Die& variable) {
  int types_left = kMostTypesWalked;
  return leads_to_state(variable, types_left);
}

bool is_integer(Dwarf_Die& variable) {
  std::optional<Dwarf_Die> type = plain_type_of(variable);
  return type && dwarf_tag(&*type) == DW_TAG_base_type &&
         number_of(*type, DW_AT_encoding) != DW_ATE_float;
}

uint64_t row_bytes_of(Dwarf_Die& variable) {
  std::optional<Dwarf_Die> type = plain_type_of(variable);
  if (type && name_of(*type).starts_with("array<")) {
    Dwarf_Die wrapper = *type;
    for_each_child(wrapper, [&](Dwarf_Die& member) {
      if (dwarf_tag(&member) == DW_TAG_member) type = plain_type_of(member);
    });
  }
  Dwarf_Die dimension;
  Dwarf_Word bytes = 0;
  if (!type || dwarf_tag(&*type) != DW_TAG_array_type || dwarf_child(&*type, &dimension) != 0 ||
      dwarf_aggregate_size(&*type, &bytes) != 0) {
    return 0;
  }
  const uint64_t rows =
      std::max(number_of(dimension, DW_AT_count), number_of(dimension, DW_AT_upper_bound) + 1);
  return rows > 0 ? bytes / rows : 0;
}

Dwarf_Addr address_of(Dwarf_Die& variable) {
  Dwarf_Attribute location;
  Dwarf_Op* operations = nullptr;
  size_t count = 0;
  if (dwarf_attr(&variable, DW_AT_location, &location) == nullptr ||
      dwarf_whatform(&location) != DW_FORM_exprloc ||
      dwarf_getlocation(&location, &operations, &count) != 0 || count != 1) {
    return 0;
  }
  Dwarf_Addr address = operations->atom == DW_OP_addr ? operations->number : 0;
  if (Dwarf_Attribute indexed; operations->atom == DW_OP_addrx &&
                               dwarf_getlocation_attr(&location, operations, &indexed) == 0) {
    dwarf_formaddr(&indexed, &address);
  }
  return address;
}

}  // namespace tickrec::types::dwarf
