#pragma once

#include <variant>

#include "state/types/value.hpp"

// A patch may count the times that it cures a bug, and stop at a limit that no play could reach.
namespace tickrec::rerun {

// An integer of a patch's new state.
struct Counter {
  std::vector<std::variant<std::string, uint64_t>> route;  // Fields and indexes, from the root.
  std::string name;
  int64_t value = 0;
  bool counts_down = false;

  // Nothing if that world has no such integer.
  std::optional<int64_t> value_in(const types::WorldView& world) const;
  // Its address, and what will be there after very long: a number near the end of its type, or 0 if
  // it counts down.
  std::optional<std::pair<uint64_t, Bytes>> run_out_in(const types::WorldView& world) const;
};

// The size, by address, of as much as find_counters() needs of each new global outside the world.
std::map<uint64_t, uint64_t> side_globals_of(const types::Program& patched,
                                             const std::vector<std::string>& new_state);
// `new_state` has names as a hand-over gives them. Only what lies near the root is searched.
std::vector<Counter> find_counters(const types::WorldView& world,
                                   const std::vector<std::string>& new_state);

}  // namespace tickrec::rerun
