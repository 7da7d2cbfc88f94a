#include "state/types/debug_index.hpp"

namespace tickrec::types {

using namespace dwarf;

namespace {

// The compiler's own word on where a std::function keeps this manager's callable.
std::optional<bool> stores_locally(Dwarf_Die manager) {
  std::optional<bool> found;
  for_each_child(manager, [&](Dwarf_Die member) {
    if (name_of(member) == "__stored_locally" && has(member, DW_AT_const_value))
      found = number_of(member, DW_AT_const_value) != 0;
  });
  return found;
}

}  // namespace

std::unique_ptr<Elf, int (*)(Elf*)> open_elf(const PrivateBytes& image) {
  static const unsigned version = elf_version(EV_CURRENT);
  return {version != EV_NONE ? elf_memory(image.bytes().data(), image.bytes().size()) : nullptr,
          elf_end};
}

DebugIndex::DebugIndex(const elf::File& library)
    : image_(library.shared_bytes()),
      file_(open_elf(image_)),
      debug_info_(file_ ? dwarf_begin_elf(file_.get(), DWARF_C_READ, nullptr) : nullptr,
                  dwarf_end) {
  if (!debug_info_) return;
  Dwarf_Die root;
  for (Dwarf_CU* unit = nullptr;
       dwarf_get_units(debug_info_.get(), unit, &unit, nullptr, nullptr, &root, nullptr) == 0;) {
    if (root.addr != nullptr) visit_children(units.emplace_back(root), {});
  }
  for (const auto& [entry, function] : placeless_) {
    // gcc puts such as std::views::all outside their namespace.
    const std::string_view symbol = linkage_name_of(entry);
    if (is_standard(entry) || symbol.starts_with("_ZNSt") || symbol.starts_with("_ZSt")) continue;
    if (!automatic_.contains(offset_of(entry))) folded_variables.emplace(function, name_of(entry));
  }
  std::erase_if(unnamed_enums, [&](Dwarf_Die entry) { return names_.contains(offset_of(entry)); });
}

std::string_view DebugIndex::qualified_name(Dwarf_Die record) const {
  const auto found = names_.find(offset_of(record));
  return found != names_.end() ? found->second : "";
}

bool DebugIndex::is_standard(Dwarf_Die record) const {
  const Dwarf_Off offset = offset_of(origin_of(record));
  const auto next = standard_ranges_.upper_bound(offset);
  return next != standard_ranges_.begin() && offset < std::prev(next)->second;
}

std::optional<Dwarf_Die> DebugIndex::entry_at(Dwarf_Off offset) const {
  Dwarf_Die entry;
  if (dwarf_offdie(debug_info_.get(), offset, &entry) == nullptr) return std::nullopt;
  return entry;
}

void DebugIndex::visit_children(Dwarf_Die entry, Scope scope) {
  if (++scope.depth == kDeepestNesting) return;
  for_each_child(entry, [&](Dwarf_Die child) { visit(child, scope); });
}

void DebugIndex::visit(Dwarf_Die entry, const Scope& scope) {
  const int tag = tag_of(entry);
  if (is_record(tag)) return add_record(entry, scope);
  if (tag == DW_TAG_lexical_block) return visit_children(entry, scope);
  if (tag == DW_TAG_inlined_subroutine) return note_automatic(entry, scope.depth);
  if (tag == DW_TAG_subprogram) {
    if (auto around = lambdas_templates_of(entry, scope); !around.empty())
      lambdas_templates[offset_of(entry)] = std::move(around);
  }
  if (tag == DW_TAG_variable) {
    if (const Dwarf_Addr address = address_of(entry)) {
      variables[address] = {entry, scope.function};
    } else if (const std::optional<Flag> flag = flag_of(entry)) {
      variables[flag->address] = {entry, scope.function};
    } else if (const std::optional<uint64_t> offset = thread_local_offset_of(entry)) {
      thread_locals[*offset] = entry;
    } else {
      if (has(entry, DW_AT_const_value)) unplaced_tables.push_back(entry);
      if (!scope.function.empty() &&
          (has(entry, DW_AT_location) || has(entry, DW_AT_abstract_origin))) {
        note_automatic(entry);
      } else if (!has(entry, DW_AT_declaration)) {
        placeless_.push_back({entry, scope.function});
      }
    }
  } else if (tag == DW_TAG_typedef) {
    const std::optional<Dwarf_Die> type = type_of(entry);
    if (type && is_record(tag_of(*type)) && name_of(*type).empty() && qualified_name(*type).empty())
      add_name(*type, scope.prefix + std::string(name_of(entry)));
  } else if (tag == DW_TAG_namespace) {
    const std::string name(name_of(entry));
    if (scope.prefix.empty() && (name == "std" || name == "__gnu_cxx"))
      return add_standard_library(entry);
    visit_children(entry, {name.empty() ? scope.prefix : scope.prefix + name + "::", scope.function,
                           scope.depth});
  } else if (tag == DW_TAG_subprogram && !has(entry, DW_AT_declaration)) {
    if (const Dwarf_Addr address = address_of(entry)) {
      functions[address] = entry;
    } else {
      unplaced_functions.push_back(entry);
    }
    const std::string name(name_of(entry));
    visit_children(entry,
                   {scope.prefix + name + "::", scope.function.empty() ? name : scope.function,
                    scope.depth, name.empty(), lambdas_templates_of(entry, scope)});
  }
}

std::vector<Dwarf_Die> DebugIndex::lambdas_templates_of(Dwarf_Die entry, const Scope& scope) {
  std::vector<Dwarf_Die> around = scope.lambdas_templates;
  if (name_of(entry).find("lambda") != std::string_view::npos) around.push_back(entry);
  return around;
}

// An inlined function's variables have their places only in its copies.
void DebugIndex::note_automatic(Dwarf_Die entry, int depth) {
  const int tag = tag_of(entry);
  if (tag == DW_TAG_variable && (has(entry, DW_AT_location) || has(entry, DW_AT_const_value)))
    automatic_.insert(offset_of(origin_of(entry)));
  if (depth < kDeepestNesting && (tag == DW_TAG_lexical_block || tag == DW_TAG_inlined_subroutine))
    for_each_child(entry, [&](Dwarf_Die child) { note_automatic(child, depth + 1); });
}

void DebugIndex::add_record(Dwarf_Die record, const Scope& scope) {
  if (is_standard(record)) return;
  const std::string_view declared = qualified_name(origin_of(record));
  const std::string name =
      declared.empty() ? scope.prefix + std::string(name_of(record)) : std::string(declared);
  const bool is_enum = tag_of(record) == DW_TAG_enumeration_type;
  const bool is_named = !name_of(record).empty();
  if (is_named) {
    add_name(record, name);
  } else if (is_enum) {
    unnamed_enums.push_back(record);
  } else if (!scope.function.empty() || scope.is_nameless_function) {
    closures.push_back({record, scope.function});
  }
  if (!is_enum)
    visit_children(record, {is_named ? name + "::" : name, scope.function, scope.depth, false,
                            lambdas_templates_of(record, scope)});
}

void DebugIndex::add_name(Dwarf_Die record, std::string name) {
  const std::string_view text = *texts_.insert(std::move(name)).first;
  if (!has(record, DW_AT_declaration)) definitions.emplace(text, record);
  names_[offset_of(record)] = text;
}

void DebugIndex::add_standard_part(Dwarf_Die entry) {
  const std::string_view name = name_of(entry).substr(0, name_of(entry).find('<'));
  if (name == "__detail")
    return for_each_child(entry, [this](Dwarf_Die child) { add_standard_part(child); });
  if ((name == "pair" || name.ends_with("_node")) && is_record(tag_of(entry)) &&
      !has(entry, DW_AT_declaration))
    standard_parts[name].push_back(entry);
}

void DebugIndex::add_callable(Dwarf_Die holder, const Callable& callable) {
  for (const Dwarf_Die method : children_of(holder, DW_TAG_subprogram)) {
    callables[offset_of(method)] = callable;
    if (const Dwarf_Addr address = address_of(method)) functions[address] = method;
  }
}

void DebugIndex::add_standard_library(Dwarf_Die scope) {
  Dwarf_Off last = offset_of(scope);
  for_each_child(scope, [&](Dwarf_Die type) {
    last = offset_of(type);
    add_standard_part(type);
    if (!is_record(tag_of(type))) return;
    if (name_of(type).starts_with("_Sp_counted_deleter<")) {
      const std::vector<Dwarf_Die> parameters = children_of(type, DW_TAG_template_type_parameter);
      if (parameters.size() > 1) add_callable(type, {parameters[1]});
    }
    if (!name_of(type).starts_with("_Function_handler<")) return;
    for (const Dwarf_Die base : children_of(type, DW_TAG_inheritance)) {
      const std::optional<Dwarf_Die> manager = plain_type_of(base);
      if (!manager) continue;
      for (const Dwarf_Die parameter : children_of(*manager, DW_TAG_template_type_parameter))
        add_callable(type, {parameter, stores_locally(*manager)});
    }
  });
  // If nothing follows, libdw leaves the end of the unit in `next`, or null.
  Dwarf_Die next{};
  dwarf_siblingof(&scope, &next);
  const Dwarf_Off bytes = next.addr != nullptr
                              ? static_cast<char*>(next.addr) - static_cast<char*>(scope.addr)
                              : last + 1 - offset_of(scope);
  standard_ranges_[offset_of(scope)] = offset_of(scope) + bytes;
}

}  // namespace tickrec::types
