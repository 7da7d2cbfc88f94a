#pragma once

#include "uplink/mark_phase.hpp"
#include "uplink/mark_uploads.hpp"
#include "uplink/retention.hpp"

namespace tickrec::uplink {

// One mark, from its press to its last follow-up hold. Its progress is in the spool, so the next
// uplink can pick it up anywhere.
class MarkJob {
 public:
  MarkJob(MarkContext& context, SpooledMark record);

  // Ends by taking the mark out of the spool, unless it is put off.
  os::Task<> run();
  Step step() const { return Step(record_.mark().step()); }
  StepRange asked() const { return format::to_range(record_.asked()); }
  MarkPhase phase() const { return phase_of(record_); }
  bool is_answered() const { return phase() != MarkPhase::kSaving; }
  // A refusal that may pass, and that nobody was left to hear. The mark then stays unanswered, to
  // be tried again.
  const std::optional<shared_memory::Answer>& put_off_by() const { return put_off_by_; }
  // Whether it is unanswered after `time`, and the spool has all that it needs.
  bool has_waited(os::Duration time) const;
  // Whether it would have, but that its step is only in its tail.
  bool is_late_with_tail(os::Duration time) const;
  // Whether a tester may be waiting for its answer, or a re-run for its shortcut.
  bool is_awaited() const;
  // How far the work for its answer has come, from 0 to 1.
  double progress() const;
  // Tells the room the answer, if there is one yet.
  void send_answer() const;
  void add_wants(Wants& wants) const;

 private:
  os::Task<> acknowledge();
  os::Task<std::optional<protocol::HoldResult>> hold_window();
  shared_memory::Answer answer_for_no_window();
  bool must_put_off(const protocol::HoldResult& result) const;
  os::Task<> wait_for_history();
  bool take_tail();
  void drop_tail_once_logged();
  os::Task<> wait_for_holders_of_step();
  os::Task<> look_for_holders_of_window(Step spooled);
  os::Task<> recall_distant_past();
  bool fall_back_before_gap();
  os::Task<> find_shortcut(os::Duration wait);
  std::optional<format::Hold> draft_window();
  void choose_splits(const format::WindowPlan& window);
  std::string reason_for(const format::WindowPlan& window) const;

  // That of the phase.
  os::Task<> follow_up();
  os::Task<> hold_shortcut();
  os::Task<> hold_aftermath();
  os::Task<> hold(format::Hold::Purpose purpose);
  bool has_aftermath() const;

  // With `from`, it may leave out what no window that starts there needs.
  std::vector<format::Piece> surviving_pieces(Step from = Step()) const;
  // It is good until the next call.
  const format::WindowPlan& plan();
  MarkId id() const { return MarkId(record_.mark().id()); }

  MarkContext& context_;
  LiveSession& session_;
  SpooledMark record_;
  Attempts attempts_;
  MarkUploads uploads_{context_, record_, attempts_};
  std::optional<shared_memory::Answer> put_off_by_;
  std::shared_ptr<void> lent_tail_;
  format::WindowPlan plan_;
  std::optional<uint64_t> planned_version_;  // Of the history, if nothing else bears on `plan_`.
  bool has_waited_for_base_ = false;
  Step lost_before_;  // Pieces of earlier steps count only if a recorder lists them.
  os::Time started_;
  os::Time packed_ = started_;             // When the log and the base were there.
  std::optional<Step> late_shortcut_;      // One that the answer did not wait for.
  std::optional<format::Piece> stand_in_;  // For a re-run that cannot wait for it either.
  std::vector<Step> split_steps_;          // Its window announces those inside it.
  std::vector<format::Piece> recalled_;  // From the recorders, for a window older than the history.
};

}  // namespace tickrec::uplink
