#pragma once

#include "rerun/causes/call_stack.hpp"
#include "rerun/replay/replay.hpp"
#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

struct ValueWrite {
  Step step;
  std::string before, after;       // Safe for a terminal.
  std::vector<SourceFrame> stack;  // Empty if the write was not seen.
  // It was to a pointer, a container or a table on the path, and not to the value's own memory.
  bool is_on_path = false;

  // The innermost frame of the game's own source, or null.
  const SourceFrame* culprit() const;
};

// Advances a watched replay by a step, and plays that step again under a tracer. Returns the writes
// in it after which `path` has another value, oldest first. Throws as a Replay does, kSystem if the
// game cannot be traced, and kRefused if that takes too long. Meanwhile another thread calls
// `progress`, which may throw to end it. A step that `is_unfinished` is traced until it crashes or
// times out, and the replay stays before it.
std::vector<ValueWrite> writes_in_next_step(Replay& replay, const std::string& path,
                                            const Progress& progress, bool is_unfinished = false);

}  // namespace tickrec::rerun
