// The standard library's and Abseil's types whose members would mislead: spare capacity, links
// between nodes, counts of references. elements.cpp reads their values.
#include <algorithm>
#include <array>
#include <numeric>

#include "game/runtime/layout.hpp"
#include "state/types/elements.hpp"
#include "state/types/orderings.hpp"
#include "state/types/standard_layouts.hpp"
#include "state/types/type_reader.hpp"
#include "state/types/typed_world.hpp"

namespace tickrec::types {

using namespace dwarf;

namespace {

struct Standard {
  std::string_view name;
  Kind kind;
  uint64_t smallest_bytes;  // An allocator or a comparator with state adds to it.
  bool has_keys_and_values = false;
};

constexpr auto kStandards = std::to_array<Standard>({
    {"basic_string", Kind::kString, 32},
    {"basic_string_view", Kind::kStringView, 16},
    {"vector", Kind::kVector, 24},
    {"span", Kind::kSpan, 16},
    {"deque", Kind::kDeque, 80},
    {"list", Kind::kList, 24},
    {"forward_list", Kind::kForwardList, 8},
    {"set", Kind::kTree, 48},
    {"multiset", Kind::kTree, 48},
    {"map", Kind::kTree, 48, true},
    {"multimap", Kind::kTree, 48, true},
    {"unordered_set", Kind::kHashTable, 56},
    {"unordered_multiset", Kind::kHashTable, 56},
    {"unordered_map", Kind::kHashTable, 56, true},
    {"unordered_multimap", Kind::kHashTable, 56, true},
    {"flat_hash_set", Kind::kFlatTable, 40},
    {"flat_hash_map", Kind::kFlatTable, 40, true},
    {"node_hash_set", Kind::kNodeTable, 40},
    {"node_hash_map", Kind::kNodeTable, 40, true},
    {"optional", Kind::kOptional, 2},
    {"unique_ptr", Kind::kOwner, 8},
    {"shared_ptr", Kind::kShared, 16},
    {"weak_ptr", Kind::kWeak, 16},
    {"function", Kind::kFunction, 32},
    {"variant", Kind::kVariant, 2},
    {"array", Kind::kArray, 1},
});

std::optional<Dwarf_Die> type_of_member(std::optional<Dwarf_Die> record, std::string_view name) {
  const std::optional<Dwarf_Die> member = record ? member_named(*record, name) : std::nullopt;
  return member ? plain_type_of(*member) : std::nullopt;
}

// Tells a type from a variant's other alternatives. It leaves out const.
std::string spelling_of(const DebugIndex& index, std::optional<Dwarf_Die> type, int depth = 0) {
  constexpr int kDeepest = 8;
  if (!type || depth == kDeepest) return "void";
  const auto spell = [&](Dwarf_Die user) {
    return spelling_of(index, plain_type_of(user), depth + 1);
  };
  if (!index.qualified_name(*type).empty()) return std::string(index.qualified_name(*type));
  if (tag_of(*type) == DW_TAG_pointer_type) return spell(*type) + "*";
  if (tag_of(*type) != DW_TAG_subroutine_type) return std::string(name_of(*type));
  std::string parameters;
  for (const Dwarf_Die parameter : children_of(*type, DW_TAG_formal_parameter))
    parameters += (parameters.empty() ? "" : ", ") + spell(parameter);
  return spell(*type) + "(" + parameters + ")";
}

// Empty if it has none of the standard library's.
std::string_view node_template_of(Kind kind) {
  return kind == Kind::kTree          ? "_Rb_tree_node"
         : kind == Kind::kHashTable   ? "_Hash_node"
         : kind == Kind::kList        ? "_List_node"
         : kind == Kind::kForwardList ? "_Fwd_list_node"
                                      : "";
}

// Its traits are its last argument. Earlier ones may name other tables.
bool keeps_hashes(std::string_view table) {
  constexpr std::string_view kTraits = "_Hashtable_traits<";
  const size_t at = table.rfind(kTraits);
  return at != std::string_view::npos && table.substr(at + kTraits.size()).starts_with("true");
}

// A hash table starts with its hasher. A tree has its comparator just before its header.
void place_ordering(Type& table, const Type& ordering) {
  constexpr uint64_t kTreeHeaderBytes = 40;
  const uint64_t room = ingame::round_up(ordering.size, sizeof(void*));
  if (table.has_slots() || end_of_fields(ordering) == 0 || ordering.alignment > sizeof(void*) ||
      room + kTreeHeaderBytes > table.size)
    return;
  table.ordering_state =
      table.kind == Kind::kTree
          ? Field{"(comparator)", table.size - kTreeHeaderBytes - room, &ordering}
          : Field{"(hasher)", 0, &ordering};
}

}  // namespace

// Releases after 2022 keep these members in other ways, and are read as any struct is.
bool TypeReader::is_known_abseil_table(Dwarf_Die entry) const {
  const auto is_at = [&](std::string_view name, uint64_t offset) {
    const std::optional<Dwarf_Die> member = member_named(entry, name);
    return member && number_of(*member, DW_AT_data_member_location) == offset;
  };
  return index_.qualified_name(entry).starts_with("absl::") && is_at("ctrl_", 0) &&
         is_at("slots_", kSlotsOffset) && is_at("capacity_", kSlotCountOffset);
}

bool TypeReader::fill_standard(Type& type, Dwarf_Die entry) {
  const std::string_view name = name_of(entry).substr(0, name_of(entry).find('<'));
  // What an atomic shared_ptr or weak_ptr holds. Its lock is a bit that is clear between steps.
  if (name == "_Sp_atomic") {
    // gcc leaves out its template's argument.
    const std::vector<Dwarf_Die> methods = children_of(entry, DW_TAG_subprogram);
    const auto load = std::ranges::find(methods, "load", name_of);
    const std::optional<Dwarf_Die> pointer =
        load != methods.end() ? plain_type_of(*load) : std::nullopt;
    return pointer && !name_of(*pointer).starts_with(name) && !has(*pointer, DW_AT_declaration) &&
           fill_standard(type, *pointer);
  }
  const auto* const standard = std::ranges::find(kStandards, name, &Standard::name);
  if (standard == kStandards.end() || type.size < standard->smallest_bytes) return false;
  const Kind kind = standard->kind;
  if (kind == Kind::kVariant) return fill_variant(type, entry);
  if (kind == Kind::kArray) {
    const std::optional<Dwarf_Die> elements = type_of_member(entry, "_M_elems");
    if (!elements || tag_of(*elements) != DW_TAG_array_type) return false;
    fill_array(type, *elements);
    return true;
  }
  type.alignment = sizeof(void*);
  if (kind == Kind::kFunction) {
    type.kind = kind;
    return true;
  }

  const std::vector<Dwarf_Die> parameters = children_of(entry, DW_TAG_template_type_parameter);
  const size_t element_parameters = standard->has_keys_and_values ? 2 : 1;
  if (parameters.size() < element_parameters) return false;
  const std::optional<Dwarf_Die> first = plain_type_of(parameters.front());
  const bool is_of_arrays = first && tag_of(*first) == DW_TAG_array_type;
  if (kind == Kind::kOwner && type.size != sizeof(void*)) return false;
  type.kind = kind;
  if (type.is_pointer()) {
    if (is_of_arrays && kind == Kind::kOwner) type.kind = Kind::kPointer;
    type.points_to_array = is_of_arrays;
    point_to(type, is_of_arrays ? *first : parameters.front());
    return true;
  }
  if (!first) return false;
  type.points_to_const = kind == Kind::kSpan && has_const_type(parameters.front());
  if (type.is_string()) {
    const uint64_t bytes = number_of(*first, DW_AT_byte_size);
    if (bytes != 1 && bytes != 2 && bytes != 4) return false;
    type.character_bytes = bytes;
    return true;
  }
  if (kind == Kind::kVector && name_of(*first) == "bool") {
    type.kind = Kind::kBits;
    return true;
  }
  if (kind == Kind::kOptional) {
    const std::optional<Dwarf_Die> payload = type_of_member(entry, "_M_payload");
    const Type& value =
        fitted(&read(*first), payload ? offset_of_member(*payload, "_M_engaged").value_or(0) : 0);
    type.alignment = value.alignment;
    if (value.size > 0 && value.size < type.size) type.element = &value;
    return type.element != nullptr;
  }
  if (const std::optional<Dwarf_Die> table = type_of_member(entry, "_M_h"))
    type.keeps_hashes = keeps_hashes(name_of(*table));
  if (type.is_table() && parameters.size() > element_parameters) {
    const std::optional<Dwarf_Die> ordering = plain_type_of(parameters[element_parameters]);
    if (ordering) type.ordering = name_of(*ordering).substr(0, name_of(*ordering).find('<'));
    if (ordering && !is_standard_ordering(index_, *ordering, *first))
      type.own_ordering = offset_of(*ordering);
    type.has_equal_keys = standard->name.find("multi") != std::string_view::npos;
    if (ordering) place_ordering(type, read(*ordering));
  }
  const std::optional<Dwarf_Die> value =
      standard->has_keys_and_values ? plain_type_of(parameters[1]) : std::nullopt;
  if (standard->has_keys_and_values && !value) return false;
  unfinished_.emplace_back([this, &type, first, value] { fill_elements(type, *first, value); });
  return true;
}

// With a `value`, each element is a pair of `first` and that.
void TypeReader::fill_elements(Type& container, Dwarf_Die first, std::optional<Dwarf_Die> value) {
  const std::optional<Dwarf_Die> element = value ? find_pair(index_, first, *value) : first;
  container.element = value ? &pair_of(read(first), read(*value), element) : &read(first);
  if (container.element->size == 0) container.kind = Kind::kOpaque;
  if (!element) return;
  container.place_in_node =
      find_place_in_node(index_, node_template_of(container.kind), *element).value_or(0);
}

// Its alternatives are a chain of unions, each of one alternative and the rest.
bool TypeReader::fill_variant(Type& type, Dwarf_Die entry) {
  const std::optional<Dwarf_Die> index = member_named(entry, "_M_index");
  if (!index || read_type_of(*index) == nullptr) return false;
  const Field which{"index", number_of(*index, DW_AT_data_member_location), read_type_of(*index)};
  std::vector<Field> alternatives;
  for (auto rest = type_of_member(entry, "_M_u"); alternatives.size() < kDeepestNesting;
       rest = type_of_member(rest, "_M_rest")) {
    const std::optional<Dwarf_Die> holder = type_of_member(rest, "_M_first");
    if (!holder) break;
    const std::vector<Dwarf_Die> named = children_of(*holder, DW_TAG_template_type_parameter);
    const std::optional<Dwarf_Die> held =
        named.empty() ? type_of_member(holder, "_M_storage") : plain_type_of(named.front());
    if (!held || read(*held).size > which.offset) return false;
    alternatives.push_back({spelling_of(index_, held), 0, &fitted(&read(*held), which.offset)});
    type.alignment = std::max(type.alignment, alternatives.back().type->alignment);
  }
  if (alternatives.empty() || !which.type->is_number() || which.offset >= type.size) return false;
  type.kind = Kind::kVariant;
  type.fields = std::move(alternatives);
  type.element = &types_.emplace_back(Type{.kind = Kind::kStruct, .fields = {which}});
  return true;
}

// A class that the debug information only declares has no size. It stands for all the `room` that
// its holder has for it, as a struct of which no member is known.
const Type& TypeReader::fitted(const Type* type, uint64_t room) {
  if (type->kind != Kind::kForeign || room == 0) return *type;
  return types_.emplace_back(Type{.kind = Kind::kStruct,
                                  .size = room,
                                  .alignment = std::gcd(room, sizeof(void*)),
                                  .name = type->name,
                                  .is_partial = true,
                                  .has_destructor = true});
}

// If no code makes such a `pair`, no map has one, and its members' alignments will do.
const Type& TypeReader::pair_of(const Type& first, const Type& second,
                                std::optional<Dwarf_Die> pair) {
  if (pair && (first.kind == Kind::kForeign || second.kind == Kind::kForeign)) {
    const Type& real = read(*pair);
    const uint64_t offset = offset_of_member(*pair, "second").value_or(0);
    if (offset > 0 && offset < real.size) {
      const Type& key = fitted(&first, offset);
      const Type& value = fitted(&second, real.size - offset);
      return types_.emplace_back(
          Type{.kind = Kind::kStruct,
               .size = real.size,
               .alignment = std::max({real.alignment, key.alignment, value.alignment}),
               .fields = {{"first", 0, &key}, {"second", offset, &value}}});
    }
  }
  uint64_t alignment = std::max(first.alignment, second.alignment);
  uint64_t offset = ingame::round_up(first.size, second.alignment);
  uint64_t size = ingame::round_up(offset + second.size, alignment);
  if (pair && read(*pair).fields.size() == 2) {
    const Type& real = read(*pair);
    if (real.fields[1].offset + second.size <= real.size && first.size <= real.size)
      std::tie(alignment, offset, size) =
          std::tie(real.alignment, real.fields[1].offset, real.size);
  }
  return types_.emplace_back(Type{.kind = Kind::kStruct,
                                  .size = size,
                                  .alignment = alignment,
                                  .fields = {{"first", 0, &first}, {"second", offset, &second}}});
}

}  // namespace tickrec::types
