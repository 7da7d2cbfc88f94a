// What differs between two worlds of one build.
#pragma once

#include "state/types/value.hpp"

namespace tickrec::rerun {

struct ValueChange {
  std::string path;
  std::string before, after;  // Safe for a terminal.
};

struct ValueChanges {
  std::vector<ValueChange> first;  // In the order of fields and elements, with Lua's last.
  uint64_t count = 0;
};

// Every value at or under `path`, in which "[]" is each element. A value that has several paths is
// listed once. Throws kInvalid for a wrong path, and kNotFound if neither world has it.
ValueChanges changes_between(const types::WorldView& before, const types::WorldView& after,
                             std::string_view path, uint64_t most_listed);

}  // namespace tickrec::rerun
