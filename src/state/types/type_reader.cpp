#include "state/types/type_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <filesystem>

#include "base/limits.hpp"

namespace tickrec::types {

using namespace dwarf;

namespace {

constexpr uint64_t kWordBytes = 8;

// As in C++, a class's own member hides a base's, and a name that two bases have means neither's.
void add_field(Type& record, Field field) {
  const std::string plain(field.plain_name());
  const auto qualify = [&](Field& hidden) {
    if (hidden.name == plain && !hidden.declarer.empty() && hidden.declarer != record.name)
      hidden.name = hidden.declarer + "::" + plain;
  };
  for (Field& other : record.fields) {
    if (plain.empty() || other.plain_name() != plain || field.name != plain) continue;
    qualify(other);
    qualify(field);
  }
  while (!field.name.empty() && record.field(field.name) != nullptr) field.name += '_';
  record.fields.push_back(std::move(field));
}

std::string name_of_member(const Type& record, Dwarf_Die member) {
  const std::string_view name = name_of(member);
  if (record.name.empty() && name.starts_with("__"))
    return std::string(name.substr(2));  // gcc's, for a capture.
  // A tuple's elements all have one name, in bases that are numbered.
  constexpr std::string_view kTupleBase = "_Head_base<";
  if (name.empty() || !record.name.starts_with(kTupleBase)) return std::string(name);
  const std::string arguments = record.name.substr(kTupleBase.size());
  return "_" + arguments.substr(0, arguments.find_first_not_of("0123456789"));
}

// The same for a record's definitions in all source files.
std::string outline_of(Dwarf_Die record) {
  std::string outline = fmt::to_string(number_of(record, DW_AT_byte_size));
  for (const Dwarf_Die member : children_of(record, DW_TAG_member)) {
    if (!has(member, DW_AT_declaration) && !has(member, DW_AT_artificial))
      outline +=
          fmt::format(" {}@{}", name_of(member), number_of(member, DW_AT_data_member_location));
  }
  return outline;
}

// What its result and each of its parameters point to, if anything.
std::vector<std::optional<Dwarf_Die>> targets_in_signature(Dwarf_Die function) {
  std::vector<Dwarf_Die> parts = children_of(function, DW_TAG_formal_parameter);
  parts.insert(parts.begin(), function);
  std::vector<std::optional<Dwarf_Die>> targets;
  for (const Dwarf_Die part : parts) {
    const std::optional<Dwarf_Die> type = plain_type_of(part);
    const bool leads_on =
        type && (tag_of(*type) == DW_TAG_pointer_type || tag_of(*type) == DW_TAG_reference_type);
    targets.push_back(leads_on ? plain_type_of(*type) : std::nullopt);
  }
  return targets;
}

// In its namespaces and classes too, but for the standard library's.
void add_declared_functions(const DebugIndex& index, Dwarf_Die scope, std::vector<Dwarf_Die>& found,
                            int depth = 0) {
  if (depth == kDeepestNesting || index.is_standard(scope)) return;
  for_each_child(scope, [&](Dwarf_Die child) {
    const int tag = tag_of(child);
    if (tag == DW_TAG_subprogram && has(child, DW_AT_declaration)) found.push_back(child);
    if (tag == DW_TAG_namespace || is_record(tag))
      add_declared_functions(index, child, found, depth + 1);
  });
}

// Functions of other scopes may have its name. Those of C have no other.
bool defines(Dwarf_Die defined, Dwarf_Die declared) {
  return name_of(defined) == name_of(declared) &&
         linkage_name_of(origin_of(defined)) == linkage_name_of(declared);
}

// A header's function is defined anew in each source file, for that file's own struct of the name.
bool is_exported_by_a_source_file(Dwarf_Die function) {
  Dwarf_Die unit;
  const char* const file = dwarf_decl_file(&function);
  if (file == nullptr || dwarf_hasattr_integrate(&function, DW_AT_external) == 0 ||
      dwarf_diecu(&function, &unit, nullptr, nullptr) == nullptr)
    return false;
  return std::filesystem::path(file).filename() == std::filesystem::path(name_of(unit)).filename();
}

std::vector<Dwarf_Die> definitions_of_function(const DebugIndex& index, Dwarf_Die declared) {
  std::vector<Dwarf_Die> found;
  for (const auto& [address, defined] : index.functions) {
    if (defines(defined, declared)) found.push_back(defined);
  }
  for (const Dwarf_Die defined : index.unplaced_functions) {
    if (defines(defined, declared) && is_exported_by_a_source_file(defined))
      found.push_back(defined);
  }
  return found;
}

// By the definitions of the functions that its source file declares with a pointer to it.
std::optional<Dwarf_Die> definition_in_signatures(const DebugIndex& index, Dwarf_Die declaration) {
  Dwarf_Die unit;
  if (dwarf_diecu(&declaration, &unit, nullptr, nullptr) == nullptr) return std::nullopt;
  std::map<std::string, Dwarf_Die> found;  // By outline.
  std::vector<Dwarf_Die> functions;
  add_declared_functions(index, unit, functions);
  for (const Dwarf_Die declared : functions) {
    const auto ours = targets_in_signature(declared);
    for (size_t i = 0; i < ours.size(); ++i) {
      if (!ours[i] || offset_of(*ours[i]) != offset_of(declaration)) continue;
      for (const Dwarf_Die defined : definitions_of_function(index, declared)) {
        const auto theirs = targets_in_signature(defined);
        if (theirs.size() == ours.size() && theirs[i] && !has(*theirs[i], DW_AT_declaration) &&
            name_of(*theirs[i]) == name_of(declaration))
          found.emplace(outline_of(*theirs[i]), *theirs[i]);
      }
    }
  }
  return found.size() == 1 ? std::optional(found.begin()->second) : std::nullopt;
}

// Lua's objects are read as version 5.4 lays them out, and only that has these functions.
bool has_known_lua(const elf::File& library) {
  return library.symbol_named("lua_newuserdatauv") != nullptr ||
         library.symbol_named("luaH_realasize") != nullptr;
}

bool has_own_destructor(Dwarf_Die method) {
  return name_of(method).starts_with('~') && !has(method, DW_AT_artificial) &&
         !has(method, DW_AT_defaulted);
}

RareNumber rare_number_of(uint64_t encoding, uint64_t size, std::string_view name) {
  using enum RareNumber;
  const bool is_wide = size == 2 * kWordBytes;
  if (encoding == DW_ATE_signed && is_wide) return kInt128;
  if (encoding == DW_ATE_unsigned && is_wide) return kUint128;
  if (encoding == DW_ATE_complex_float && (is_wide || size == kWordBytes)) return kComplex;
  if (encoding != DW_ATE_float) return kNone;
  if (size == 2) return name == "__bf16" ? kBfloat16 : kFloat16;
  if (!is_wide) return kNone;
  return name.ends_with("128") ? kFloat128 : kLongDouble;
}

}  // namespace

TypeReader::TypeReader(const elf::File& library, const DebugIndex& index, std::deque<Type>& types,
                       Known known)
    : index_(index),
      knows_lua_(has_known_lua(library)),
      types_(types),
      by_entry_(std::move(known.by_entry)),
      by_declaration_(std::move(known.by_declaration)) {}

TypeReader::Known TypeReader::known() const {
  std::unordered_set<const Type*> declared;
  for (const auto& [declaration, type] : by_declaration_) declared.insert(type);
  Known known{.by_declaration = by_declaration_};
  for (const auto& entry : by_entry_) {
    if (!declared.contains(entry.second)) known.by_entry.insert(entry);
  }
  return known;
}

const Type* TypeReader::read_type_of(Dwarf_Die entry) {
  const std::optional<Dwarf_Die> type = plain_type_of(entry);
  return type ? &read(*type) : nullptr;
}

void TypeReader::finish() {
  while (!unfinished_.empty()) {
    const std::function<void()> work = std::move(unfinished_.back());
    unfinished_.pop_back();
    work();
  }
}

// Source files may each have a struct of one name. Only a function can then say which is meant.
Dwarf_Die TypeReader::definition_of(Dwarf_Die type) {
  if (!has(type, DW_AT_declaration)) return type;
  const auto [known, is_new] = definitions_.try_emplace(index_.qualified_name(type));
  if (const auto [first, last] = index_.definitions.equal_range(known->first);
      is_new && first != last) {
    const std::string outline = outline_of(first->second);
    if (std::all_of(std::next(first), last,
                    [&](const auto& other) { return outline_of(other.second) == outline; }))
      known->second = first->second;
  }
  if (known->second || !index_.definitions.contains(known->first))
    return known->second.value_or(type);
  const auto [meant, is_unknown] = namesakes_.try_emplace(offset_of(type));
  if (is_unknown) meant->second = definition_in_signatures(index_, type).value_or(type);
  return meant->second;
}

const Type& TypeReader::read(Dwarf_Die type) {
  Dwarf_Die entry = definition_of(type);
  if (const auto known = by_entry_.find(offset_of(entry)); known != by_entry_.end())
    return *known->second;

  std::string declaration;
  if (const std::string_view name = index_.qualified_name(entry); !name.empty()) {
    const char* const file = dwarf_decl_file(&entry);
    const std::string_view path = file != nullptr ? file : "";
    declaration = fmt::format("{} {} {}:{}", name, number_of(entry, DW_AT_byte_size),
                              path.substr(path.rfind('/') + 1), number_of(entry, DW_AT_decl_line));
    if (const auto known = by_declaration_.find(declaration); known != by_declaration_.end())
      return *(by_entry_[offset_of(entry)] = known->second);
  }

  // It is known only once it is whole, so that no type can come to embed itself.
  Type& made = types_.emplace_back();
  if (++depth_ < kDeepestNesting) fill(made, entry);
  --depth_;
  if (made.size > limits::kWorldBytes) made = {};
  if (!declaration.empty()) by_declaration_[declaration] = &made;
  return *(by_entry_[offset_of(entry)] = &made);
}

void TypeReader::fill(Type& type, Dwarf_Die entry) {
  const int tag = tag_of(entry);
  type.size = number_of(entry, DW_AT_byte_size);
  if (is_record(tag)) {
    const std::string_view qualified = index_.qualified_name(entry);
    type.name = qualified.empty() ? name_of(entry) : qualified;
    return tag == DW_TAG_enumeration_type ? fill_enum(type, entry) : fill_record(type, entry);
  }
  if (tag == DW_TAG_base_type) return fill_number(type, entry);
  if (tag == DW_TAG_array_type) return fill_array(type, entry);
  if (tag == DW_TAG_subroutine_type) {
    type.kind = Kind::kCode;
    return;
  }
  type.size = type.alignment = kWordBytes;
  if (tag == DW_TAG_ptr_to_member_type) {
    type.kind = Kind::kMemberPointer;
    const std::optional<Dwarf_Die> member = plain_type_of(entry);
    if (member && tag_of(*member) == DW_TAG_subroutine_type) type.size = 2 * kWordBytes;
    return;
  }
  type.kind = Kind::kPointer;
  type.is_reference = tag != DW_TAG_pointer_type;
  point_to(type, entry);
}

void TypeReader::point_to(Type& pointer, Dwarf_Die entry) {
  pointer.points_to_const = has_const_type(entry);
  unfinished_.emplace_back([this, &pointer, entry] { pointer.element = read_type_of(entry); });
}

void TypeReader::fill_number(Type& type, Dwarf_Die entry) {
  type.alignment = std::bit_floor(std::max<uint64_t>(type.size, 1));
  const uint64_t encoding = number_of(entry, DW_AT_encoding);
  type.rare_number = rare_number_of(encoding, type.size, name_of(entry));
  if (type.size > kWordBytes || !std::has_single_bit(type.size)) return;
  if (encoding == DW_ATE_boolean) {
    type.kind = Kind::kBool;
  } else if (encoding == DW_ATE_float) {
    type.kind = type.size >= sizeof(float) ? Kind::kFloat : Kind::kUint;
  } else {
    const bool is_signed = encoding == DW_ATE_signed || encoding == DW_ATE_signed_char;
    type.kind = is_signed ? Kind::kInt : Kind::kUint;
    type.is_character = name_of(entry) == "char";
    type.is_wide_character =
        type.size > 1 && (encoding == DW_ATE_UTF || name_of(entry) == "wchar_t");
  }
}

void TypeReader::fill_enum(Type& type, Dwarf_Die entry) {
  type.element = read_type_of(entry);
  if (type.element == nullptr || !type.element->is_number() || type.element->size != type.size)
    return;
  type.kind = Kind::kEnum;
  type.is_scoped = has(entry, DW_AT_enum_class);
  type.alignment = type.size;
  for (const Dwarf_Die enumerator : children_of(entry, DW_TAG_enumerator))
    type.enumerators.emplace_back(name_of(enumerator), number_of(enumerator, DW_AT_const_value));
}

// A flexible array has a size of zero.
void TypeReader::fill_array(Type& type, Dwarf_Die entry) {
  const Type* element = read_type_of(entry);
  // Unless it is a std::array, nothing then gives its size.
  if (element != nullptr && element->kind == Kind::kForeign && type.size == 0)
    type.kind = Kind::kForeign;
  const std::vector<Dwarf_Die> dimensions = children_of(entry, DW_TAG_subrange_type);
  for (size_t i = dimensions.size(); i-- > 0 && element != nullptr && element->size > 0;) {
    const uint64_t length = has(dimensions[i], DW_AT_upper_bound)
                                ? number_of(dimensions[i], DW_AT_upper_bound) + 1
                                : number_of(dimensions[i], DW_AT_count);
    if (length > limits::kWorldBytes / element->size) return;
    Type& array = i == 0 ? type : types_.emplace_back();
    array = {.kind = element->is_character ? Kind::kText : Kind::kArray,
             .size = length * element->size,
             .alignment = element->alignment,
             .element = element};
    element = &array;
  }
  if (has(entry, DW_AT_GNU_vector) && std::has_single_bit(type.size)) type.alignment = type.size;
}

void TypeReader::fill_record(Type& type, Dwarf_Die entry) {
  if (type.name == "lua_State") {
    type.kind = knows_lua_ ? Kind::kLuaState : Kind::kForeign;
    return;
  }
  if (has(entry, DW_AT_declaration)) {
    type.kind = Kind::kForeign;
    return;
  }
  if ((index_.is_standard(entry) || is_known_abseil_table(entry)) && fill_standard(type, entry))
    return;

  type.kind = tag_of(entry) == DW_TAG_union_type ? Kind::kUnion : Kind::kStruct;
  type.alignment = std::bit_floor(std::max<uint64_t>(number_of(entry, DW_AT_alignment), 1));
  bool is_whole = true;
  for_each_child(entry, [&](Dwarf_Die child) {
    const int tag = tag_of(child);
    if (tag == DW_TAG_subprogram && has_own_destructor(child)) type.has_destructor = true;
    if ((tag == DW_TAG_member || tag == DW_TAG_inheritance) && !has(child, DW_AT_declaration))
      is_whole = add_member(type, child) && is_whole;
  });
  type.is_partial = type.is_partial || !is_whole;
  // Only its size shows that a struct is packed.
  while (type.size % type.alignment != 0) type.alignment /= 2;
}

// False if its type is unknown or it has no fixed place, as a virtual base has not.
bool TypeReader::add_member(Type& record, Dwarf_Die member) {
  const Type* type = read_type_of(member);
  if (type == nullptr || type->kind >= Kind::kCode) return false;
  if (has(member, DW_AT_virtuality)) {
    if (const auto slot = vtable_slot_of(member)) record.virtual_bases.push_back({type, 0, *slot});
    return false;
  }
  uint64_t offset = number_of(member, DW_AT_data_member_location);
  record.alignment = std::max(
      {record.alignment, type->alignment, std::bit_floor(number_of(member, DW_AT_alignment))});
  if (const uint64_t bits = number_of(member, DW_AT_bit_size); bits > 0 && type->is_number()) {
    // Before DWARF 5, a bit-field's place counts from the top of its storage.
    const uint64_t first =
        has(member, DW_AT_bit_offset)
            ? 8 * (offset + type->size) - number_of(member, DW_AT_bit_offset) - bits
            : number_of(member, DW_AT_data_bit_offset);
    if (bits > 8 * kWordBytes) return false;
    Type& part = types_.emplace_back(*type);
    part.bit_count = bits;
    part.first_bit = first % 8;
    part.size = (part.first_bit + bits + 7) / 8;
    offset = first / 8;
    type = &part;
  }
  if (offset > record.size || type->size > record.size - offset) return type->fields.empty();

  const std::string name = name_of_member(record, member);
  if (has(member, DW_AT_artificial) && name.starts_with("_vptr")) {
    record.is_polymorphic = true;
  }
  const bool is_base = tag_of(member) == DW_TAG_inheritance;
  if (type->kind != Kind::kStruct || (!is_base && !name.empty())) {
    add_field(record, {is_base ? "base" : name, offset, type, record.name});
    return true;
  }
  if (is_base) record.bases.push_back({"", offset, type});
  for (const Field& base : type->bases)
    record.bases.push_back({"", offset + base.offset, base.type});
  for (const VirtualBase& base : type->virtual_bases)
    record.virtual_bases.push_back({base.type, offset + base.from, base.slot});
  for (const Field& field : type->fields)
    add_field(record, {field.name, offset + field.offset, field.type, field.declarer});
  record.is_polymorphic = record.is_polymorphic || type->is_polymorphic;
  record.has_destructor = record.has_destructor || type->has_destructor;
  return !type->is_partial;
}

}  // namespace tickrec::types
