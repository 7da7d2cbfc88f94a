#pragma once

#include <compare>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "game/elf/file.hpp"

namespace tickrec::types {

// What a library's debug information says about its types, whether the schema describes them or
// not. It leaves out the standard library's, which a patch does not change.
struct DebugTypes {
  struct Member {
    std::string name;
    std::string type;
    uint64_t offset = 0;  // Or an enumerator's value.
    std::string pointee;  // No part of the layout.

    std::strong_ordering operator<=>(const Member& other) const {
      return std::tie(name, type, offset) <=> std::tie(other.name, other.type, other.offset);
    }
    bool operator==(const Member& other) const { return std::is_eq(*this <=> other); }
  };
  struct Layout {
    uint64_t size = 0;
    bool is_enum = false;
    std::vector<Member> members;  // Those of its base classes too.
    auto operator<=>(const Layout&) const = default;
  };
  struct Global {
    std::string type;
    std::string pointee;
    bool is_const = false;
    bool is_integer = false;
    bool leads_to_state = false;  // It is const, but what it points to is not.
  };
  struct Variable {
    std::string function;    // That it is a static of, if any.
    uint64_t row_bytes = 0;  // If it is an array or a std::array.
  };

  explicit DebugTypes(const elf::File& library);

  // Empty where nothing is known.
  Variable variable_at(uint64_t address) const {
    const auto found = variables.find(address);
    return found != variables.end() ? found->second : Variable();
  }

  // By qualified name, which several types may share. Empty if there is no debug information.
  std::map<std::string, std::set<Layout>> layouts;
  // The names, among those, of the scoped enums that are declared within functions.
  std::set<std::string> local_enum_classes;
  // Each class's virtual functions and their slots, those of its bases too.
  std::map<std::string, std::set<Member>> vtables;
  // By a function's plain name, what each of its lambdas captures.
  std::map<std::string, std::set<Layout>> captures;
  // By the plain names of a function and of a template, those of its lambdas that the template is
  // given. The standard library's templates are left out.
  std::map<std::string, std::map<std::string, std::set<Layout>>> lambda_arguments;
  // The names of the variables outside functions that may have a constructor, even an empty one.
  std::set<std::string> constructed;
  // Those in the world, by address.
  std::map<uint64_t, Global> globals;
  // Constants too, by address.
  std::map<uint64_t, Variable> variables;
};

}  // namespace tickrec::types
