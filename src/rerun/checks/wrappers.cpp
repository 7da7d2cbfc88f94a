#include "rerun/checks/wrappers.hpp"

#include <algorithm>
#include <array>

namespace tickrec::rerun {
namespace {

using types::Value;

constexpr int kMostPointersToAScalar = 4;  // They may form a ring.

// A class of the standard library's that is null when one of its members is.
struct Nullable {
  std::string_view name;
  std::array<std::string_view, 3> route;  // To that member.
  bool is_that_pointer = false;
};

constexpr auto kNullables = std::to_array<Nullable>({
    {"unique_ptr", {"_M_t", "_M_t", "_0"}, true},  // With a deleter that takes room.
    {"_Sp_atomic", {"_M_ptr"}},                    // In a game that never makes such a pointer.
    {"exception_ptr", {"_M_exception_object"}},
    {"coroutine_handle", {"_M_fr_ptr"}},
    {"any", {"_M_manager"}},
    {"move_only_function", {"_M_invoke"}},
});

}  // namespace

std::optional<Value> only_member_of(const Value& value) {
  if (value.form() != Value::Form::kStruct || value.type().fields.size() != 1) return std::nullopt;
  return value.field(value.type().fields.front().name);
}

bool is_atomic(const types::Type& type) {
  return type.name.starts_with("atomic<") || type.name.starts_with("__atomic_base<") ||
         type.name == "atomic_flag";
}

bool is_a_reference_wrapper(const types::Type& type) {
  return type.name.starts_with("reference_wrapper<") || type.name.starts_with("atomic_ref<");
}

std::optional<Value> pointer_standing_for(const Value& value) {
  if (value.type().kind != types::Kind::kStruct) return std::nullopt;
  const std::string_view name = value.type().name;
  const auto* const nullable =
      std::ranges::find(kNullables, name.substr(0, name.find('<')), &Nullable::name);
  if (nullable == kNullables.end()) return std::nullopt;
  std::optional<Value> member = value;
  for (const std::string_view field : nullable->route) {
    if (member && !field.empty()) member = member->field(field);
  }
  if (!member || nullable->is_that_pointer) return member;
  return member->form() == Value::Form::kScalar && member->scalar() == types::Scalar()
             ? member
             : std::nullopt;
}

Value unwrapped(Value value, std::string_view* unit) {
  while (is_atomic(value.type()) || value.type().name.starts_with("duration<") ||
         value.type().name.starts_with("time_point<")) {
    std::optional<Value> member = only_member_of(value);
    if (!member) break;
    if (unit != nullptr && unit->empty()) *unit = types::unit_of(value.type());
    value = *std::move(member);
  }
  return value.type().name == "path" ? value.field("_M_pathname").value_or(value) : value;
}

std::optional<Value> scalar_behind(Value value, std::string_view* unit) {
  for (int links = 0; links < kMostPointersToAScalar && value.form() == Value::Form::kPointer;
       ++links)
    value = value.first_target();
  value = unwrapped(value, unit);
  return value.form() == Value::Form::kScalar ? std::optional(value) : std::nullopt;
}

std::optional<bool> flag_behind(const Value& value) {
  const std::optional<Value> scalar = scalar_behind(value);
  if (!scalar || scalar->type().kind != types::Kind::kBool) return std::nullopt;
  return scalar->scalar() != types::Scalar(false);
}

}  // namespace tickrec::rerun
