#pragma once

#include <filesystem>

#include "rerun/intervals/trail.hpp"

namespace tickrec::rerun {

// How a patch came from step 0 to a world of its own.
struct OwnPast {
  std::vector<uint64_t> prints;  // Of each step: see print_of().
  std::optional<Step> doubt;     // The first step that was not shown to be as the original's.
};

struct OwnWorld {
  Snapshot snapshot;
  OwnPast past;
};

// The worlds that patched builds have reached at one step of one session, by playing from step 0.
// Any number of processes may share or delete its files, and nothing about it can fail a re-run.
class WorldCache {
 public:
  // `recorded` is the live room's world of that step, and must outlive this. `terms` has all else
  // that decides whether a build reaches that step with its values.
  WorldCache(const std::filesystem::path& cache_folder, const format::SessionInfo& session,
             const Snapshot& recorded, std::string_view terms);

  std::filesystem::path file_of(BytesView library) const;
  // A few, of any builds, the most recently used first.
  std::vector<std::filesystem::path> recent_files() const;
  // Nothing if it is gone or damaged.
  std::optional<OwnWorld> read(const std::filesystem::path& file) const;
  static void note_use(const std::filesystem::path& file);
  void keep(const OwnWorld& world) const;
  // The way to that file's world.
  Trail trail_to(const std::filesystem::path& file) const {
    return {folder_.parent_path(), file.filename().native()};
  }

 private:
  const std::filesystem::path folder_;
  const Snapshot& recorded_;
  const std::string prefix_;  // Of the names of this step's files.
};

}  // namespace tickrec::rerun
