#include "state/types/dwarf.hpp"

#include <span>

namespace tickrec::types::dwarf {
namespace {

// A variable's, if it is one expression.
struct Location {
  explicit Location(Dwarf_Die entry, unsigned which = DW_AT_location) {
    Dwarf_Op* first = nullptr;
    size_t count = 0;
    if (dwarf_attr(&entry, which, &attribute) != nullptr &&
        dwarf_whatform(&attribute) == DW_FORM_exprloc &&
        dwarf_getlocation(&attribute, &first, &count) == 0)
      operations = {first, count};
  }

  // Zero if it does not start with one.
  Dwarf_Addr first_address() const {
    if (operations.front().atom == DW_OP_addr) return operations.front().number;
    Dwarf_Addr address = 0;
    if (Dwarf_Attribute own = attribute, indexed;
        operations.front().atom == DW_OP_addrx &&
        dwarf_getlocation_attr(&own, operations.data(), &indexed) == 0)
      dwarf_formaddr(&indexed, &address);
    return address;
  }

  Dwarf_Attribute attribute{};
  std::span<Dwarf_Op> operations;
};

std::optional<uint64_t> constant_of(const Dwarf_Op& operation) {
  if (operation.atom >= DW_OP_lit0 && operation.atom <= DW_OP_lit31)
    return operation.atom - DW_OP_lit0;
  if (operation.atom >= DW_OP_const1u && operation.atom <= DW_OP_consts) return operation.number;
  return std::nullopt;
}

}  // namespace

std::string_view name_of(Dwarf_Die die) {
  const char* name = dwarf_diename(&die);
  return name != nullptr ? name : "";
}

std::string_view linkage_name_of(Dwarf_Die die) {
  Dwarf_Attribute found;
  const char* name = dwarf_formstring(dwarf_attr_integrate(&die, DW_AT_linkage_name, &found));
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
  const Location location(die);
  return location.operations.size() == 1 ? location.first_address() : 0;
}

// Its location is: address, deref_size 1, difference, mul, first value, plus, stack_value.
std::optional<uint64_t> vtable_slot_of(Dwarf_Die virtual_base) {
  // The object's address, plus the word that lies so far below where its vtable pointer points.
  constexpr size_t kOperations = 6, kDistance = 2;
  const Location location(virtual_base, DW_AT_data_member_location);
  if (location.operations.size() != kOperations ||
      location.operations[kDistance + 1].atom != DW_OP_minus)
    return std::nullopt;
  return constant_of(location.operations[kDistance]);
}

std::optional<Flag> flag_of(Dwarf_Die variable) {
  const Location location(variable);
  if (location.operations.size() < 2 || location.operations[1].atom != DW_OP_deref_size ||
      location.operations[1].number != 1 || location.operations.back().atom != DW_OP_stack_value)
    return std::nullopt;
  Flag flag{location.first_address()};
  for (const uint64_t is_set : {0, 1}) {
    std::vector<uint64_t> stack{is_set};
    for (const Dwarf_Op& next : location.operations.subspan(2, location.operations.size() - 3)) {
      if (const std::optional<uint64_t> constant = constant_of(next)) {
        stack.push_back(*constant);
      } else if (next.atom == DW_OP_not) {
        stack.back() = ~stack.back();
      } else if ((next.atom == DW_OP_mul || next.atom == DW_OP_plus) && stack.size() > 1) {
        const uint64_t operand = stack.back();
        stack.pop_back();
        stack.back() = next.atom == DW_OP_mul ? stack.back() * operand : stack.back() + operand;
      } else {
        return std::nullopt;
      }
    }
    flag.values[is_set] = static_cast<int64_t>(stack.back());
  }
  return flag;
}

std::optional<uint64_t> thread_local_offset_of(Dwarf_Die variable) {
  const std::span<Dwarf_Op> operations = Location(variable).operations;
  if (operations.size() != 2 ||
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
