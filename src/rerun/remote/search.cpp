#include "rerun/remote/search.hpp"

namespace tickrec::rerun {
namespace {

// What a check has said of the steps of a piece so far.
class Search {
 public:
  Search(const format::SessionInfo& session, StepRange steps) : session_(session), steps_(steps) {}

  void restart() { piece_ = unproven_ = {}; }

  void note(const StepRecord& record, Check& check) {
    const Step step = record.step;
    const bool waits =
        check.may_take_failures_back() && step + 1 != steps_.first && step != steps_.last;
    const CheckResult result = waits ? CheckResult() : check.take_result();
    if (step + 1 == steps_.first) piece_.set_variables_before(check.digest().value_or(""));
    if (step < steps_.first) return;
    if (step == steps_.last) piece_.set_variables_after(check.digest().value_or(""));
    unproven_.set_steps(unproven_.steps() + 1);
    unproven_.set_exercised(unproven_.exercised() + result.exercised);
    if (result.failures > 0) {
      Incident incident;
      incident.set_first_step(result.first_failure.value_or(step).number());
      incident.set_last_step(step.number());
      incident.set_failing_steps(1);
      incident.set_message(result.message);
      add_incident(*unproven_.mutable_incidents(), std::move(incident), session_);
    }
    record.hash ? keep_unproven() : unhashed_.add({step, step});
  }

  void keep_unproven() {
    piece_.set_steps(piece_.steps() + unproven_.steps());
    piece_.set_exercised(piece_.exercised() + unproven_.exercised());
    for (const Incident& incident : unproven_.incidents())
      add_incident(*piece_.mutable_incidents(), incident, session_);
    unproven_.Clear();
  }

  SearchedPiece piece() const {
    SearchedPiece piece = piece_;
    for (const StepRange range : unhashed_.ranges())
      *piece.add_unverified() = format::to_steps(range);
    return piece;
  }

 private:
  const format::SessionInfo& session_;
  const StepRange steps_;
  SearchedPiece piece_;
  SearchedPiece unproven_;  // Since the last live hash. If the next one differs, it is void.
  StepSet unhashed_;
};

}  // namespace

SearchedPiece search_piece(Recording& recording, Trial trial, Step from) {
  if (!trial.check || trial.patched || !trial.steps.contains(from))
    fail(Cause::kInvalid, "a search needs a check, no patch, and some steps");
  const StepRange steps{from, trial.steps.last};
  Search search(recording.session(), steps);
  trial.on_checked = [&](const StepRecord& record, Check& check) {
    if (record.step == trial.steps.first) search.restart();
    search.note(record, check);
  };
  try {
    const Report report = run_trial(recording, trial);
    if (report.verdict() == Verdict::kDiverged) throw Stopped(report.original.stop.value());
  } catch (const Error& error) {
    SearchedPiece piece = search.piece();
    piece.MergeFrom(unsearched_piece(error));
    return piece;
  }
  search.keep_unproven();
  SearchedPiece piece = search.piece();
  piece.set_steps(steps.count());  // A step in which the room died has no world to check.
  return piece;
}

SearchedPiece unsearched_piece(const Error& why) {
  SearchedPiece piece;
  piece.set_trouble(why.what());
  piece.set_cause(static_cast<uint32_t>(why.cause()));
  return piece;
}

void add_incident(google::protobuf::RepeatedPtrField<Incident>& incidents, Incident later,
                  const format::SessionInfo& session) {
  if (incidents.empty() ||
      later.first_step() > incidents.rbegin()->last_step() + session.steps_per_second())
    return incidents.Add(std::move(later));
  Incident& last = *incidents.rbegin();
  last.set_last_step(later.last_step());
  last.set_failing_steps(last.failing_steps() + later.failing_steps());
}

std::string_view verdict_of_search(CheckResult::Outcome outcome) {
  if (outcome == CheckResult::Outcome::kNeverExercised) return name_of(outcome);
  return outcome == CheckResult::Outcome::kFailed ? "found" : "not_found";
}

}  // namespace tickrec::rerun
