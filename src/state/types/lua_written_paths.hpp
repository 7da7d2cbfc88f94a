#pragma once

#include <functional>

#include "state/types/lua_assignments.hpp"

namespace tickrec::types::lua {

// The values that a script's functions may assign to, themselves or by passing a table to another.
// It goes by names.
class WrittenPaths {
 public:
  struct Function {
    std::set<std::string> names;  // Of the keys and variables that hold it.
    Assignments assignments;
  };

  explicit WrittenPaths(const std::vector<Function>& functions);

  // Whether the world shows that `owner.name` is another table than any on the path.
  using IsElsewhere = std::function<bool(const std::string& owner, const std::string& name)>;

  // For a path such as "lua.doors[2].open".
  bool has(std::string_view path, const IsElsewhere& is_elsewhere) const;

 private:
  std::set<std::string> variables_;
  std::set<std::string> aliased_;
  std::set<Write> writes_;  // To tables with names.
};

}  // namespace tickrec::types::lua
