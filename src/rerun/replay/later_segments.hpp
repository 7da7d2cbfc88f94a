#pragma once

#include "rerun/replay/segment.hpp"

namespace tickrec::rerun {

// Plays the later parts of a replay side by side, each from a checkpoint, and gives their
// steps back in order. So whoever looks at them, such as a check that keeps state, sees no
// difference.
//
// Only a checkpoint with its step's logged hash is used. The steps before it must reach that hash
// too, which joins the two parts (rule 33). A checkpoint that is out of reach is played through.
class LaterSegments {
 public:
  // The first of its mark's split points at which such a replay would be cut.
  static std::optional<Step> first_split(const Recording& recording, StepRange steps,
                                         const ReplayOptions& options);
  // Null if the steps are few, or have no checkpoint among them, or there is only one core.
  static std::unique_ptr<LaterSegments> of(Recording& recording, Replay& replay,
                                           const ReplayOptions& options);
  LaterSegments(Recording& recording, Replay& replay, const ReplayOptions& options,
                std::deque<format::Piece> checkpoints);

  // The replay's own game plays this far.
  Step start() const { return start_; }
  // Where each part starts that has been started so far.
  const std::vector<Step>& starts() const { return starts_; }
  // As Segment::take_step(), for each step after that.
  Answer take_step(Step step, WatchedWorld& world);

 private:
  void launch_more();
  void forget_split_points();
  std::optional<Segment::Start> fetch_next_checkpoint();
  void want_new(const format::Piece& checkpoint, std::vector<protocol::Wanted>& wanted) const;
  bool fetch(std::vector<protocol::Wanted> wanted);
  void forget_objects_but_for(const format::Piece& checkpoint);

  Recording& recording_;
  const Step last_;
  const SharedBytes library_;
  const std::shared_ptr<const Bytes> first_answers_;
  const std::shared_ptr<const types::Program> program_;
  const KnownWorld known_;  // The replay's own checkpoint.
  std::set<ObjectId> in_known_;
  const ReplayOptions options_;
  const size_t most_at_once_;
  LogCursor log_cursor_;
  std::deque<format::Piece> checkpoints_;  // Not yet fetched.
  Objects objects_;                        // Of the last that was, and of split points.
  std::optional<Segment::Start> next_;     // It lacks its records, until its end is known.
  os::Duration patience_{};                // For the checkpoint that is being fetched.
  Step start_;
  std::vector<Step> starts_;
  std::deque<Segment> segments_;
  std::exception_ptr failure_;  // Of the steps after those.
};

}  // namespace tickrec::rerun
