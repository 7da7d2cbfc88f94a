#include "game/types/debug_types.hpp"

#include <algorithm>
#include <memory>
#include <optional>

#include "base/error.hpp"
#include "game/runtime/layout.hpp"
#include "game/types/dwarf.hpp"
#include "game/types/type_names.hpp"

namespace tickrec::types {
namespace {

using namespace dwarf;

constexpr int kMostBaseClasses = 256;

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
    layout.members.push_back({std::string(name_of(child)), std::move(type_name), offset,
                              std::string(pointee_of(child))});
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

// The size of a table's rows, by its own size and its plain name.
using UnplacedTables = std::map<uint64_t, std::map<std::string, uint64_t>>;

// For a constant in a namespace or a class, gcc gives the value and leaves out the address.
void place_tables(const UnplacedTables& tables, const elf::File& library, DebugTypes& types) {
  for (const elf::Symbol& symbol : library.symbols()) {
    const auto sized = tables.find(symbol.size);
    if (sized == tables.end() || symbol.kind != elf::Symbol::Kind::kObject) continue;
    const std::string name = elf::demangle(symbol.name);
    const auto named = sized->second.find(name.substr(name.rfind(':') + 1));
    if (named != sized->second.end())
      types.variables.try_emplace(symbol.address, DebugTypes::Variable{.row_bytes = named->second});
  }
}

class Collector {
 public:
  Collector(DebugTypes& types, UnplacedTables& unplaced) : types_(types), unplaced_(unplaced) {}

  void visit_scope(Dwarf_Die& scope, const std::string& prefix, int depth) {
    if (depth == kDeepestNesting) return;
    for_each_child(scope, [&](Dwarf_Die& child) {
      add_type_argument(scope, child);
      visit(child, prefix, depth + 1);
    });
  }

  // Each enumerator stands for itself, since nothing else ties the enum to one in another build.
  // An enum that does not count up by one is a list of constants, which a patch may tune.
  void add_unnamed_enums() {
    for (const auto& [place, found] : unnamed_enums_) {
      const auto& [prefix, layout] = found;
      const auto skips = [](const auto& one, const auto& next) {
        return next.offset != one.offset + 1;
      };
      if (named_by_typedef_.contains(place) || layout.members.size() < 2 ||
          std::ranges::adjacent_find(layout.members, skips) != layout.members.end()) {
        continue;
      }
      for (const DebugTypes::Member& enumerator : layout.members) {
        types_.layouts[fmt::format("the enum of {}{}", prefix, enumerator.name)].insert(
            {.is_enum = true, .members = {enumerator}});
      }
    }
  }

  void add_lambda_arguments() {
    for (const auto& [taker, place] : type_arguments_) {
      const auto closure = closures_.find(place);
      if (closure == closures_.end()) continue;
      const auto& [function, layout] = closure->second;
      types_.lambda_arguments[function][std::string(taker)].insert(layout);
    }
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
      if (type && is_record(dwarf_tag(&*type)) && name_of(*type).empty()) {
        add_layout(qualified, *type);
        named_by_typedef_.insert(dwarf_dieoffset(&*type));
      }
      return;
    }
    if (tag == DW_TAG_enumeration_type && name.empty()) {
      unnamed_enums_[dwarf_dieoffset(&die)] = {prefix, layout_of(die)};
      return;
    }
    if (is_record(tag) && !name.empty()) add_layout(qualified, die);
    if (!function_.empty() && dwarf_hasattr(&die, DW_AT_enum_class) != 0)
      types_.local_enum_classes.insert(qualified);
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
    closures_[dwarf_dieoffset(&closure)] = {function, layout};
    std::set<DebugTypes::Layout>& lambdas = types_.captures[function];
    if (!layout.members.empty()) lambdas.insert(std::move(layout));
  }

  void add_type_argument(Dwarf_Die& instance, Dwarf_Die& parameter) {
    const auto add = [&](Dwarf_Die& one) {
      if (dwarf_tag(&one) != DW_TAG_template_type_parameter) return;
      std::optional<Dwarf_Die> type = plain_type_of(one);
      if (type && dwarf_tag(&*type) == DW_TAG_reference_type) type = plain_type_of(*type);
      if (type && name_of(*type).empty())
        type_arguments_.emplace_back(short_name(name_of(instance)), dwarf_dieoffset(&*type));
    };
    add(parameter);
    if (dwarf_tag(&parameter) == DW_TAG_GNU_template_parameter_pack) for_each_child(parameter, add);
  }

  void add_unplaced_table(Dwarf_Die& variable) {
    const uint64_t row_bytes = row_bytes_of(variable);
    std::optional<Dwarf_Die> type = plain_type_of(variable);
    Dwarf_Word bytes = 0;
    if (row_bytes > 0 && type && dwarf_aggregate_size(&*type, &bytes) == 0)
      unplaced_[bytes][std::string(name_of(variable))] = row_bytes;
  }

  void add_variable(Dwarf_Die& variable, const std::string& prefix) {
    const Dwarf_Addr address = address_of(variable);
    if (address != 0) types_.variables[address] = {function_, row_bytes_of(variable)};
    if (dwarf_hasattr(&variable, DW_AT_const_value) != 0) add_unplaced_table(variable);
    const bool is_in_world = address >= ingame::kGlobalsAddress;
    if (is_in_world) {
      types_.globals[address] = {type_name_of(variable), std::string(pointee_of(variable)),
                                 is_const(variable), is_integer(variable),
                                 is_const(variable) && leads_to_state(variable)};
    }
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
  UnplacedTables& unplaced_;
  std::string function_;  // The outermost that is being visited.
  std::map<Dwarf_Off, std::pair<std::string, DebugTypes::Layout>> unnamed_enums_;  // With scopes.
  std::set<Dwarf_Off> named_by_typedef_;
  std::map<Dwarf_Off, std::pair<std::string, DebugTypes::Layout>> closures_;  // With functions.
  std::vector<std::pair<std::string_view, Dwarf_Off>> type_arguments_;  // Templates' unnamed ones.
};

}  // namespace

DebugTypes::DebugTypes(const elf::File& library) {
  elf_version(EV_CURRENT);
  // libelf writes to the image when it unpacks compressed sections, so it gets a copy.
  Bytes image(library.bytes());
  const std::unique_ptr<Elf, decltype(&elf_end)> file(elf_memory(image.data(), image.size()),
                                                      elf_end);
  const std::unique_ptr<Dwarf, decltype(&dwarf_end)> debug_info(
      file ? dwarf_begin_elf(file.get(), DWARF_C_READ, nullptr) : nullptr, dwarf_end);
  if (!debug_info) return;

  UnplacedTables unplaced;
  Dwarf_Die root;
  for (Dwarf_CU* unit = nullptr;
       dwarf_get_units(debug_info.get(), unit, &unit, nullptr, nullptr, &root, nullptr) == 0;) {
    if (root.addr == nullptr) continue;
    Collector collector(*this, unplaced);
    collector.visit_scope(root, "", 0);
    collector.add_unnamed_enums();
    collector.add_lambda_arguments();
  }
  place_tables(unplaced, library, *this);
}

}  // namespace tickrec::types
