#pragma once

#include "base/shared_bytes.hpp"
#include "format/build.hpp"
#include "rerun/process/world_file.hpp"
#include "rerun/replay/pager.hpp"
#include "rerun/source/log_cursor.hpp"

namespace tickrec::rerun {

// What a re-run starts from, beside the world itself.
struct Opening {
  Step step;       // Of the checkpoint that is now in the world.
  StateHash hash;  // That the world must have.
  SharedBytes library;
  LogCursor log_cursor;
  std::unique_ptr<Pager> pager;              // If some of the world is still absent.
  std::optional<format::Manifest> manifest;  // Of the checkpoint, if it came from one.
  Objects of_split_points;                   // Any that have been fetched along.
};

enum class Restoring : uint8_t {
  kWhole,
  kForSplitting,  // Whole, for the later parts of a window to build on.
  kOnDemand,  // Unless the world is small, much of it has changed lately, or its holders are far.
  // The same, unless all the world is to be made again and checked anyway. With no second core for
  // that, the game may as well play in what was made.
  kOnOneCore,
};

// Fetches the build, the start of the log and the nearest checkpoint at or before `steps`, all at
// once, and restores the checkpoint into `world`. What is still as at step 0 is made again, if that
// is quicker. If one cannot be had, it falls back on others. Throws as Recording::plan does.
Opening open_steps(Recording& recording, StepRange steps, format::DebugInfo debug_info,
                   const std::shared_ptr<WorldFile>& world,
                   Restoring restoring = Restoring::kWhole);

// The build alone, with its debug information. Throws as open_steps() does.
SharedBytes fetch_library(Recording& recording, StepRange steps);

// About how much processor time open_steps() takes on demand, near the recorders, with no cache.
os::Duration time_to_open(Recording& recording, StepRange steps);
// The same at one of their split points, which need not have come yet.
os::Duration time_to_open_a_point(Recording& recording, StepRange steps);

}  // namespace tickrec::rerun
