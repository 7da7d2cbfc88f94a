#pragma once

#include "state/types/value.hpp"

// What a pointer, or a class of the standard library's that only wraps a value, means to a check.
namespace tickrec::rerun {

std::optional<types::Value> only_member_of(const types::Value& value);
bool is_atomic(const types::Type& type);
bool is_a_reference_wrapper(const types::Type& type);
// Of a class that is null when a member is: that member, if it is null or the class is no more.
std::optional<types::Value> pointer_standing_for(const types::Value& value);
// The one member of a std::atomic, a duration or a time_point, however deep, or a path's text.
types::Value unwrapped(types::Value value, std::string_view* unit);
// Sets `unit` if that is a duration's count.
std::optional<types::Value> scalar_behind(types::Value value, std::string_view* unit = nullptr);
std::optional<bool> flag_behind(const types::Value& value);

}  // namespace tickrec::rerun
