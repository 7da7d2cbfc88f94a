#pragma once

#include <span>

#include "rerun/debug/tracee.hpp"
#include "state/types/path.hpp"
#include "state/types/value.hpp"

namespace tickrec::rerun {

// What a path leads to at one moment, and the memory on which that depends.
struct PathState {
  Bytes identity;  // Equal for equal values. Empty if it is absent.
  std::string text = "(absent)";
  bool is_text = false;
  Traps own;    // Watches over the value itself.
  Traps route;  // Over the pointers, containers and tables on the way to it.
  // Of the start, and of what each part leads to, as far as they exist.
  std::vector<std::pair<uint64_t, const types::Type*>> places;
  // False for a Lua table's entry or a vector's bit, which only its holder can read again.
  bool stands_alone = true;
};

// Naming a pointer's target searches the whole world, which must be between two steps.
enum class Targets : uint8_t { kByName, kByAddress };

// Throws kInvalid if the path leads to a struct or a list, and kDamaged if it cannot be followed.
PathState follow_path(const types::WorldView& world, types::Value start,
                      std::span<const types::PathPart> path, Targets targets);

}  // namespace tickrec::rerun
