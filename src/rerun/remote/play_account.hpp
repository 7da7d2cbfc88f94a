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
  void add_to(Json& report) const;

 private:
  void note_piece(const schedule::Played& play, StepRange steps, size_t tries, os::Duration cpu,
                  const TrialResult& result);

  const os::Time began_;
  std::multimap<Step, Json> pieces_;  // By first step.
  os::Duration abandoned_{};          // The processor time of plays that gave no piece.
};

}  // namespace tickrec::rerun
