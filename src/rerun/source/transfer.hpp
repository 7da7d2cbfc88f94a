#pragma once

#include "rerun/source/cluster_recording.hpp"
#include "rerun/source/file_recording.hpp"

// Moves a mark between a cluster and a file.
namespace tickrec::rerun {

enum class Extent : uint8_t { kWindow, kEverything };

// Writes the recording's mark to `path`, which appears only once it is whole. Returns its size.
uint64_t export_mark(Recording& recording, Extent extent, const std::filesystem::path& path);

struct Imported {
  MarkId mark;                        // A new id: the old one may have been released for good.
  StepRange window;                   // What is held, which may be less than the file's.
  std::vector<std::string> problems;  // With all but the window, whose failure is thrown.
};
// Holds the file's mark on `copies` recorders.
Imported import_mark(FileRecording& file, const Cluster& cluster, unsigned copies);

}  // namespace tickrec::rerun
