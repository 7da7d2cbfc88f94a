#pragma once

#include "format/first_answers.hpp"
#include "uplink/history.hpp"

namespace tickrec::uplink {

// Stores what an engine that owns its memory may ask again beside its build, which every mark
// holds. It carries on from what an earlier uplink has left in the history.
class FirstAnswerWriter {
 public:
  // An engine may read new files for as long as it runs (rule 19). See docs/limits.md.
  static constexpr size_t kMostBytes = 32 << 20;
  static constexpr size_t kMostPieces = 512;

  explicit FirstAnswerWriter(History& history);

  void note(BytesView readings);  // Those of the next step.
  // Before the run that has those steps. `session` is all steps so far.
  void write(StepRange session);

 private:
  History& history_;
  format::FirstAnswerFilter filter_;
  Bytes unwritten_;
  size_t bytes_ = 0;  // With those.
  size_t pieces_ = 0;
};

}  // namespace tickrec::uplink
