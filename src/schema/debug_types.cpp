#include "schema/debug_types.hpp"

#include <dwarf.h>
#include <elfutils/libdw.h>

#include <algorithm>
#include <memory>
#include <optional>

#include "base/error.hpp"
#include "ingame/layout.hpp"
#include "schema/type_names.hpp"

namespace tickrec::schema {
namespace {

// Damaged debug information can make a type contain itself, so every walk is bounded.
constexpr int kDeepestNesting = 64;
constexpr int kMostTypesInAName = 256;
constexpr int kMostBaseClasses = 256;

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

// Without typedefs and qualifiers.
std::optional<Dwarf_Die> plain_type_of(Dwarf_Die& die) {
  std::optional<Dwarf_Die> type = type_of(die);
  if (!type || dwarf_peel_type(&*type, &*type) != 0) return {};
  return type;
}

template <typename Visit>
void for_each_child(Dwarf_Die& parent, const Visit& visit) {
  Dwarf_Die child;
  for (int end = dwarf_child(&parent, &child); end == 0; end = dwarf_siblingof(&child, &child)) {
    visit(child);
  }
}

bool is_record(int tag) {
  return tag == DW_TAG_structure_type || tag == DW_TAG_class_type || tag == DW_TAG_union_type ||
         tag == DW_TAG_enumeration_type;
}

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

// The name of a member's or variable's type, enough to tell whether that type has changed.
std::string type_name_of(Dwarf_Die& die, int& types_left) {
  std::optional<Dwarf_Die> type = plain_type_of(die);
  if (!type || types_left-- <= 0) return "";
  const int tag = dwarf_tag(&*type);
  if (tag == DW_TAG_array_type) {
    Dwarf_Word bytes = 0;
    dwarf_aggregate_size(&*type, &bytes);
    return fmt::format("{}[{} bytes]", type_name_of(*type, types_left), bytes);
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
    return is_to_number ? type_name_of(*type, types_left) + "*" : "*";
  }
  if (!name_of(*type).empty()) return std::string(name_of(*type));
  std::string members = "{";
  for_each_child(*type, [&](Dwarf_Die& member) {
    members += fmt::format("{} {};", type_name_of(member, types_left), name_of(member));
  });
  return members + '}';
}

std::string type_name_of(Dwarf_Die& die) {
  int types_left = kMostTypesInAName;
  return type_name_of(die, types_left);
}

// clang names a lambda by its line, which a patch moves. The symbols of its manager stay the same.
std::string name_of_function_holder(Dwarf_Die& manager) {
  std::string name(name_of(manager));
  if (name.find("(lambda at ") != std::string::npos) {
    for_each_child(manager, [&](Dwarf_Die& method) {
      Dwarf_Attribute found;
      const char* symbol = dwarf_formstring(dwarf_attr(&method, DW_AT_linkage_name, &found));
      if (symbol != nullptr && name_of(method) == "_M_get_pointer") name = elf::demangle(symbol);
    });
  }
  const size_t begin = std::min(name.find('<'), name.size());
  return "std::function" + name.substr(begin, name.rfind('>') - begin + 1);
}

bool is_const(Dwarf_Die variable) {
  std::optional<Dwarf_Die> type = type_of(variable);
  for (int depth = 0; type && depth < kDeepestNesting; ++depth, type = type_of(*type)) {
    const int tag = dwarf_tag(&*type);
    if (tag != DW_TAG_typedef && tag != DW_TAG_array_type) return tag == DW_TAG_const_type;
  }
  return false;
}

bool is_integer(Dwarf_Die& variable) {
  std::optional<Dwarf_Die> type = plain_type_of(variable);
  return type && dwarf_tag(&*type) == DW_TAG_base_type &&
         number_of(*type, DW_AT_encoding) != DW_ATE_float;
}

// Zero unless it is an array, or a std::array. A row of a matrix is all of its later dimensions.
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

void add_members(Dwarf_Die& record, uint64_t base, int& bases_left, DebugTypes::Layout& layout) {
  for_each_child(record, [&](Dwarf_Die& child) {
    const int tag = dwarf_tag(&child);
    if (tag == DW_TAG_enumerator) {
      layout.members.push_back(
          {std::string(name_of(child)), "", number_of(child, DW_AT_const_value)});
    }
    if ((tag != DW_TAG_member && tag != DW_TAG_inheritance) ||
        dwarf_hasattr(&child, DW_AT_declaration) != 0) {
      return;
    }
    const uint64_t bit = number_of(child, DW_AT_data_bit_offset);
    const uint64_t offset = base + number_of(child, DW_AT_data_member_location) + bit / 8;
    std::optional<Dwarf_Die> type = plain_type_of(child);
    if (tag == DW_TAG_inheritance && type && dwarf_hasattr(&*type, DW_AT_declaration) == 0) {
      if (bases_left-- > 0) add_members(*type, offset, bases_left, layout);
      return;
    }
    std::string type_name = type_name_of(child);
    if (const int bits = dwarf_bitsize(&child); bits > 0)
      type_name += fmt::format(":{}@{}", bits, bit % 8);
    layout.members.push_back({std::string(name_of(child)), std::move(type_name), offset});
  });
}

void add_slots(Dwarf_Die& record, int& bases_left, std::set<DebugTypes::Member>& slots) {
  for_each_child(record, [&](Dwarf_Die& child) {
    Dwarf_Attribute slot;
    Dwarf_Op* operations = nullptr;
    size_t count = 0;
    if (dwarf_tag(&child) == DW_TAG_inheritance) {
      std::optional<Dwarf_Die> base = plain_type_of(child);
      if (base && bases_left-- > 0) add_slots(*base, bases_left, slots);
    } else if (dwarf_attr(&child, DW_AT_vtable_elem_location, &slot) != nullptr &&
               dwarf_getlocation(&slot, &operations, &count) == 0 && count == 1) {
      slots.insert({std::string(name_of(child)), "", operations->number});
    }
  });
}

DebugTypes::Layout layout_of(Dwarf_Die& record) {
  DebugTypes::Layout layout{.size = number_of(record, DW_AT_byte_size),
                            .is_enum = dwarf_tag(&record) == DW_TAG_enumeration_type};
  int bases_left = kMostBaseClasses;
  add_members(record, 0, bases_left, layout);
  return layout;
}

// Zero if it has no fixed address.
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

class Collector {
 public:
  explicit Collector(DebugTypes& types) : types_(types) {}

  void visit_scope(Dwarf_Die& scope, const std::string& prefix, int depth) {
    if (depth == kDeepestNesting) return;
    for_each_child(scope, [&](Dwarf_Die& child) { visit(child, prefix, depth + 1); });
  }

 private:
  void visit(Dwarf_Die& die, const std::string& prefix, int depth) {
    const int tag = dwarf_tag(&die);
    if (tag == DW_TAG_variable) return add_variable(die, prefix);
    if (tag == DW_TAG_lexical_block) return visit_scope(die, prefix, depth);
    if (tag != DW_TAG_namespace && tag != DW_TAG_subprogram && tag != DW_TAG_typedef &&
        !is_record(tag)) {
      return;
    }
    const std::string_view name = name_of(die);
    if (name == "std" && tag == DW_TAG_namespace) return visit_standard_library(die);
    // A game's definition and schema are constants, never in its world.
    if (name.starts_with("__") || name.starts_with("tickrec_")) return;
    const std::string qualified = prefix + std::string(name);
    if (tag == DW_TAG_typedef) {
      std::optional<Dwarf_Die> type = type_of(die);
      if (type && is_record(dwarf_tag(&*type)) && name_of(*type).empty())
        add_layout(qualified, *type);
      return;
    }
    if (is_record(tag) && !name.empty()) add_layout(qualified, die);
    if (is_record(tag) && name.empty() && !function_.empty()) add_lambda(function_, die);
    const std::string outer = function_;
    if (tag == DW_TAG_subprogram && function_.empty())
      function_ = name.empty() ? "?" : short_name(name);
    visit_scope(die, name.empty() ? prefix : qualified + "::", depth);
    function_ = outer;
  }

  // A lambda's captures have no type name, and outlive a step only inside a std::function.
  void visit_standard_library(Dwarf_Die& scope) {
    for_each_child(scope, [&](Dwarf_Die& type) {
      if (!is_record(dwarf_tag(&type)) || name_of(type) != "_Function_base") return;
      for_each_child(type, [&](Dwarf_Die& manager) {
        if (!name_of(manager).starts_with("_Base_manager<")) return;
        for_each_child(manager, [&](Dwarf_Die& parameter) {
          if (dwarf_tag(&parameter) != DW_TAG_template_type_parameter) return;
          std::optional<Dwarf_Die> lambda = plain_type_of(parameter);
          if (lambda) add_layout(name_of_function_holder(manager), *lambda);
        });
      });
    });
  }

  void add_layout(const std::string& name, Dwarf_Die& record) {
    if (dwarf_hasattr(&record, DW_AT_declaration) != 0) return;
    types_.layouts[name].insert(layout_of(record));
    if (dwarf_hasattr(&record, DW_AT_containing_type) == 0) return;
    int bases_left = kMostBaseClasses;
    add_slots(record, bases_left, types_.vtables[name]);
  }

  void add_lambda(const std::string& function, Dwarf_Die& closure) {
    DebugTypes::Layout layout = layout_of(closure);
    std::set<DebugTypes::Layout>& lambdas = types_.captures[function];
    if (!layout.members.empty() &&
        std::ranges::count(layout.members, "&", &DebugTypes::Member::type) == 0) {
      for (DebugTypes::Member& capture : layout.members) capture.name.clear();  // Renaming is safe.
      lambdas.insert(std::move(layout));
    }
  }

  void add_variable(Dwarf_Die& variable, const std::string& prefix) {
    const Dwarf_Addr address = address_of(variable);
    if (address != 0) types_.variables[address] = {function_, row_bytes_of(variable)};
    const bool is_in_world = address >= ingame::kGlobalsAddress;
    if (is_in_world)
      types_.globals[address] = {type_name_of(variable), is_const(variable), is_integer(variable)};
    const bool is_constant = (address != 0 && !is_in_world) ||
                             dwarf_hasattr_integrate(&variable, DW_AT_const_expr) != 0 ||
                             dwarf_hasattr_integrate(&variable, DW_AT_const_value) != 0;
    if (!function_.empty() || is_constant || prefix.starts_with("tickrec::")) return;
    std::optional<Dwarf_Die> type = plain_type_of(variable);
    const bool may_be_an_id = is_const(variable) && is_integer(variable);
    if (!may_be_an_id && !(type && is_record(dwarf_tag(&*type)))) return;
    // The instances of a template share a plain name.
    Dwarf_Attribute found;
    const char* symbol =
        dwarf_formstring(dwarf_attr_integrate(&variable, DW_AT_linkage_name, &found));
    const bool is_instance = symbol != nullptr && elf::demangle(symbol).ends_with('>');
    types_.constructed.insert(is_instance ? symbol : prefix + std::string(name_of(variable)));
  }

  DebugTypes& types_;
  std::string function_;  // The outermost that is being visited.
};

}  // namespace

DebugTypes::DebugTypes(const elf::File& library) {
  elf_version(EV_CURRENT);
  // libelf writes to the image when it unpacks compressed sections, so it gets a copy.
  Bytes image(library.bytes());
  const std::unique_ptr<Elf, decltype(&elf_end)> file(elf_memory(image.data(), image.size()),
                                                      elf_end);
  const std::unique_ptr<Dwarf, decltype(&dwarf_end)> dwarf(
      file ? dwarf_begin_elf(file.get(), DWARF_C_READ, nullptr) : nullptr, dwarf_end);
  if (!dwarf) return;

  Dwarf_Die root;
  for (Dwarf_CU* unit = nullptr;
       dwarf_get_units(dwarf.get(), unit, &unit, nullptr, nullptr, &root, nullptr) == 0;) {
    if (root.addr != nullptr) Collector(*this).visit_scope(root, "", 0);
  }
}

}  // namespace tickrec::schema
