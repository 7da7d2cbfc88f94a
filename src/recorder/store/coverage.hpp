#pragma once

#include <set>

#include "base/step_set.hpp"
#include "format/records.hpp"

namespace tickrec::recorder {

// Which steps some pieces of one session can restore. It grows with gaps and checkpoints, and not
// with the length of the log.
class Coverage {
 public:
  void add(format::Piece::Kind kind, StepRange steps);
  void add(const Coverage& other);
  void remove_checkpoint(Step step);

  // Each range is an unbroken log with a checkpoint at its start. None without the build.
  StepSet restorable() const;
  const StepSet& log() const { return log_; }
  // The last base at or before `step`, or failing that the last shortcut, or else `step` itself.
  Step start_for(Step step) const;

 private:
  StepSet log_;
  std::set<Step> checkpoints_;
  std::set<Step> bases_;
  bool build_ = false;
};

}  // namespace tickrec::recorder
