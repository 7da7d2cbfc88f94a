#include "uplink/log_writer.hpp"

#include "format/log.hpp"

namespace tickrec::uplink {
namespace {

// For a room that pauses or runs slowly. One that keeps time fills its runs sooner.
constexpr os::Duration kMaxRunAge = std::chrono::milliseconds(1500);

}  // namespace

LogWriter::LogWriter(LiveSession& session, History& history, Reporter& reporter)
    : session_(session), history_(history), reporter_(reporter), next_(session.first_step()) {
  if (const std::optional<StepRange> logged = history_.unbroken_log()) next_ = logged->last + 1;
}

void LogWriter::poll() {
  for (StepRecord& record : session_.room.read_steps()) {
    // An uplink that died before confirming a run is offered its records again.
    if (record.step >= next_) append(std::move(record));
  }
  if (session_.now() - run_started_ >= kMaxRunAge) flush();
}

void LogWriter::append(StepRecord record) {
  if (record.step > next_) {
    flush();
    const StepRange gap{next_, record.step - 1};
    reporter_.count_drop(format::Piece::LOG, 0, gap, gap.count(), "lost_in_room");
  }
  if (run_.empty()) run_started_ = session_.now();
  next_ = record.step + 1;
  run_bytes_ += record.actions.size();
  run_.push_back(std::move(record));
  const uint64_t full_steps = std::min(format::kMaxRunSteps, session_.steps_in(1));
  if (run_.size() >= full_steps || run_bytes_ >= format::kRunActionBytes) flush();
}

void LogWriter::flush() {
  if (run_.empty()) return;
  history_.add(format::pack_run(run_));
  session_.room.confirm(run_.back().step);
  run_.clear();
  run_bytes_ = 0;
}

}  // namespace tickrec::uplink
