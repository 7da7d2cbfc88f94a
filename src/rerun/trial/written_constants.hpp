#pragma once

#include <map>
#include <optional>
#include <set>

#include "rerun/process/player.hpp"

namespace tickrec::rerun {

class Replay;

// Finds the const globals that are state all the same, as one with a mutable member is. Debug
// information does not say so. They are those that differ from what their constructors make.
class WrittenConstants {
 public:
  // `original` is watched. The first look runs its constructors in a process of their own, if it
  // has any such global. Throws kRefused if they fail.
  void look_at(const Replay& original, const PlayerOptions& options);
  // Of those that any look has found.
  const std::set<uint64_t>& addresses() const { return addresses_; }

 private:
  std::optional<std::map<uint64_t, uint64_t>> constructed_;  // Digests, by address.
  std::set<uint64_t> addresses_;
};

}  // namespace tickrec::rerun
