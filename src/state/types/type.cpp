#include "state/types/type.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace tickrec::types {

const Field* Type::field(std::string_view field_name) const {
  const auto found = std::ranges::find(fields, field_name, &Field::name);
  return found == fields.end() ? nullptr : &*found;
}

const std::string* Type::enumerator_name(int64_t value) const {
  for (const auto& [enumerator, number] : enumerators) {
    if (number == value) return &enumerator;
  }
  return nullptr;
}

const int64_t* Type::enumerator_value(std::string_view enumerator) const {
  for (const auto& [other, number] : enumerators) {
    if (other == enumerator) return &number;
  }
  return nullptr;
}

bool is_trivial(const Type& type) {
  if (type.kind == Kind::kArray || type.kind == Kind::kOptional) return is_trivial(*type.element);
  const bool owns_memory = (type.is_container() && type.kind != Kind::kSpan) ||
                           type.is_smart_pointer() || type.kind == Kind::kString ||
                           type.kind == Kind::kBits || type.kind == Kind::kFunction;
  return !owns_memory && !type.has_destructor && !type.is_polymorphic &&
         std::ranges::all_of(type.fields, [](const Field& part) { return is_trivial(*part.type); });
}

std::string_view unit_of(const Type& type) {
  const std::string_view name = type.name;
  const size_t begin = name.starts_with("duration<") ? name.find("std::ratio<") : name.npos;
  return begin != name.npos ? name.substr(begin, name.find('>', begin) - begin) : "";
}

std::string describe(const Type& type) {
  constexpr std::array kKinds{"unknown type",
                              "bool",
                              "integer",
                              "unsigned integer",
                              "float",
                              "enum",
                              "char array",
                              "pointer",
                              "struct",
                              "array",
                              "unique_ptr",
                              "span",
                              "string",
                              "vector",
                              "optional",
                              "deque",
                              "map or set",
                              "hash table",
                              "list",
                              "forward_list",
                              "flat hash table",
                              "node hash table",
                              "string_view",
                              "vector<bool>",
                              "shared_ptr",
                              "weak_ptr",
                              "std::function",
                              "variant",
                              "union",
                              "pointer to a member",
                              "function",
                              "foreign struct",
                              "Lua state"};
  static_assert(kKinds.size() == static_cast<size_t>(Kind::kLuaState) + 1);
  if (type.flag_values)
    return fmt::format("flag for {} or {}", type.flag_values->front(), type.flag_values->back());
  if (type.name.starts_with("duration<") || type.character_bytes > 1) return type.name;
  return fmt::format("{} of {} bytes", kKinds.at(static_cast<size_t>(type.kind)), type.size);
}

}  // namespace tickrec::types
