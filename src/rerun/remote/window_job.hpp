#pragma once

#include "rerun/remote/trial_request.hpp"
#include "schedule/scheduler.hpp"

namespace tickrec::rerun {

// A trial with no patch and no check, as segments for the scheduler. They end at the checkpoints
// among its steps, and at those that a new mark's room has yet to send.
class WindowJob {
 public:
  // Both references must outlive it, and it must outlive its job.
  WindowJob(ClusterRecording& recording, const Trial& trial, size_t most_plays);

  schedule::Job job() const;
  // The first step, and the last of each segment.
  const std::vector<Step>& bounds() const { return bounds_; }
  // Nothing if no step that was played has a live hash. Throws kUnavailable if the evidence does
  // not show every step.
  std::optional<Report> join(const std::vector<schedule::Course::Finished>& segments) const;

 private:
  std::vector<Step> choose_joints();
  bool is_a_split_point(Step step) const;
  std::vector<size_t> starts() const;
  os::Task<std::vector<size_t>> await_starts() const;
  Bytes play_for(size_t first, size_t end) const;

  ClusterRecording& recording_;
  const Trial& trial_;
  const size_t most_plays_;
  bool looks_further_ = false;
  std::vector<Step> bounds_;
};

}  // namespace tickrec::rerun
