#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "base/json.hpp"
#include "base/step.hpp"
#include "rerun/remote/trial_request.pb.h"
#include "schedule/scheduler.hpp"

namespace tickrec::rerun {

// Who played what for a command, and when. docs/formats/json.md has the keys.
class PlayAccount {
 public:
  // Times are counted from `began`.
  explicit PlayAccount(os::Time began) : began_(began) {}

  // `result` is in the whole answer.
  void note_whole(const schedule::Dealt& dealt, StepRange steps, const TrialResult& result);
  // `bounds` are the first step, and the last of each segment.
  void note_segments(const schedule::Dealt& dealt, const std::vector<Step>& bounds);
  // The same for a patch's intervals.
  void note_intervals(const schedule::Dealt& dealt, const std::vector<Step>& bounds);
  void add_to(Json& report) const;

 private:
  void note_runs(const schedule::Dealt& dealt, const std::vector<Step>& bounds, bool has_times);
  void note_piece(const schedule::Played& play, StepRange steps, size_t tries, os::Duration cpu,
                  const TrialResult& result);
  void note_spare(const schedule::Played& play);
  Json describe(const schedule::Played& play, os::Duration cpu) const;

  const os::Time began_;
  std::multimap<Step, Json> pieces_;  // By first step.
  std::vector<Json> spare_plays_;     // That gave no piece,
  os::Duration abandoned_{};          // and their processor time.
};

}  // namespace tickrec::rerun
