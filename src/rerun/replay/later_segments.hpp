#pragma once

#include "rerun/replay/segment.hpp"

namespace tickrec::rerun {

// Plays the later parts of a long replay side by side, each from a checkpoint, and gives their
// steps back in order. So whoever looks at them, such as a check that keeps state, sees no
// difference.
//
// Only a checkpoint with its step's logged hash is used. The steps before it must reach that hash
// too, which joins the two parts. A checkpoint that is out of reach is played through.
class LaterSegments {
 public:
  // Null if the steps are few, or have no checkpoint among them, or there is only one core.
  static std::unique_ptr<LaterSegments> of(Recording& recording, const Replay& replay,
                                           const ReplayOptions& options);
  LaterSegments(Recording& recording, const Replay& replay, const ReplayOptions& options,
                std::deque<format::Piece> checkpoints);

  // The replay's own game plays this far.
  Step start() const { return start_; }
  // As Segment::take_step(), for each step after that.
  Answer take_step(Step step, WatchedWorld& world);

 private:
  void launch_more();
  std::optional<Segment::Start> fetch_next_checkpoint();
  bool fetch(const format::Piece& checkpoint);

  Recording& recording_;
  const Step last_;
  const Bytes library_;
  const ReplayOptions options_;
  const size_t most_at_once_;
  LogCursor log_cursor_;
  std::deque<format::Piece> checkpoints_;  // Not yet fetched.
  Objects objects_;                        // Of the last that was. The next shares most.
  std::optional<Segment::Start> next_;     // It lacks its records, until its end is known.
  Step start_;
  std::deque<Segment> segments_;
  std::exception_ptr failure_;  // Of the steps after those.
};

}  // namespace tickrec::rerun
