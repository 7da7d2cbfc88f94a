#pragma once

#include "rerun/source/cluster_recording.hpp"
#include "rerun/source/file_recording.hpp"

// Moves a mark between a cluster and a file.
namespace tickrec::rerun {

enum class Extent : uint8_t { kWindow, kEverything };

// Windows first. Hints name what may never have arrived, so they are left behind.
std::vector<format::Hold> holds_to_move(const Recording& recording, Extent extent);
// False for a proof: each cluster's workers prove a mark for themselves.
bool moves_with_its_mark(const format::Fact& edit);
// By key, of the edits that do. A key that was cleared has an empty value.
std::map<std::string, std::string> latest_values(std::vector<format::Fact> edits);

struct Exported {
  uint64_t bytes = 0;
  bool has_start = false;        // Of kEverything: it plays from the session's first step.
  uint64_t missing_uploads = 0;  // Screenshots and frames that are listed, but were out of reach.
  Gaps gaps;                     // Those too.
};
// Writes the recording's mark to `path`, which appears only once it is finished. kEverything is
// also what no hold has, as far as it is still kept: all that the mark shows, and the session's
// start.
Exported export_mark(Recording& recording, Extent extent, const std::filesystem::path& path);

struct Imported {
  MarkId mark;                        // A new id: the old one may have been released for good.
  StepRange window;                   // What is held, which may be less than the file's.
  std::vector<std::string> problems;  // With all but the window, whose failure is thrown.
};
// Holds the file's mark on `copies` recorders.
Imported import_mark(FileRecording& file, const Cluster& cluster, unsigned copies);

}  // namespace tickrec::rerun
