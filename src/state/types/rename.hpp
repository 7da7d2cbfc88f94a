#pragma once

#include <string>

#include "state/types/type.hpp"

namespace tickrec::types {

// A field or an enumerator that has another name in a later build.
struct Rename {
  std::string type;      // With all of its namespaces, or only the last of them, or none.
  std::string from, to;  // If `to` is empty it is gone, and no field takes its place.

  // From "Enemy::hp=health". Throws kInvalid.
  static Rename parse(std::string_view text);
  std::string text() const { return type + "::" + from + "=" + to; }
  // Whether `candidate` has a field or an enumerator of that name from the type that this is about.
  bool is_about(const Type& candidate, std::string_view name) const;
  // Returns whether that type had it, as its own or from a base.
  bool apply_to(Type& candidate) const;
};

}  // namespace tickrec::types
