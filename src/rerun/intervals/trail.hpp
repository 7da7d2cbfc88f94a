// Worlds that an earlier play has passed where the recording has no checkpoint: because eviction
// has taken it, or because the patch has a layout of its own. A later play is split at them.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "rerun/intervals/intervals.pb.h"
#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

// As far apart as a room's checkpoints are.
uint64_t steps_between_stones(const format::SessionInfo& session);

// A file for each stone. Any number of threads and processes may share or delete them, and nothing
// about them can fail a re-run or change its verdict.
class Trail {
 public:
  // `name` is equal only for plays that make the same worlds. With no folder it keeps nothing.
  Trail(const std::filesystem::path& cache_folder, BytesView name);

  bool can_keep() const { return !folder_.empty(); }
  std::map<Step, StateHash> stones() const;
  // It is empty if the file is gone or damaged.
  Stone read(Step step, StateHash hash) const;
  void keep(const Stone& stone) const;
  void forget(Step step) const;

 private:
  std::filesystem::path file_of(Step step, StateHash hash) const;

  std::filesystem::path folder_;
  std::string prefix_;
};

// Follows the pages that one play changes.
class StoneCutter {
 public:
  // `start` is the stone from which it plays, or has only the `base_step` of its first world.
  explicit StoneCutter(const Stone& start);

  // For each step that it shows.
  void note(const Replay& replay);
  Stone cut(const Replay& replay) const;

 private:
  std::optional<uint64_t> base_step_;
  std::set<uint32_t> pages_;
};

// With the pages in which `world` differs from `opened`, the room that its build opens.
Stone stone_between(BytesView opened, const Snapshot& world);

// Turns `world`, which is the stone's base, into the stone's. Throws kDamaged unless that then has
// its hash.
void lay(const Stone& stone, WorldFile& world);

}  // namespace tickrec::rerun
