#pragma once

#include <deque>

#include "format/first_answers.hpp"
#include "uplink/history.hpp"

namespace tickrec::uplink {

// Stores what an engine that owns its memory may ask again beside its build, which every mark
// holds. It carries on from what an earlier uplink has left in the history.
class FirstAnswerWriter {
 public:
  // An engine may read new files for as long as it runs (rule 19). See docs/limits.md. First and
  // later answers have this much each, so that a file that is streamed takes nothing from statics.
  static constexpr size_t kMostBytes = 32 << 20;
  static constexpr size_t kMostPieces = 512;
  // So that one file which always changes leaves room for others.
  static constexpr size_t kMostChangesOfPath = 64;

  explicit FirstAnswerWriter(History& history);

  void note(Step step, BytesView readings);  // Those of the next step.
  // Before the run that has those steps. `session` is all steps so far.
  void write(StepRange session);
  bool has_unwritten() const { return !unwritten_.empty(); }

 private:
  struct Budget {
    size_t bytes = 0;
    size_t pieces = 0;
    bool is_in_next_piece = false;

    size_t bytes_left() const;
  };

  void remember(Bytes news);
  void end_piece();

  History& history_;
  format::FirstAnswerFilter filter_;
  std::deque<Bytes> stored_;  // The rest borrow from it.
  format::KnownAnswers known_;
  std::map<BytesView, size_t> changes_;
  std::set<BytesView> unkept_paths_;
  Bytes unwritten_;
  Budget first_, later_;
};

}  // namespace tickrec::uplink
