#include "uplink/log_writer.hpp"

#include "format/log.hpp"
#include "format/stored_readings.hpp"

namespace tickrec::uplink {
namespace {

// For a room that pauses or runs slowly. One that keeps time fills its runs sooner.
constexpr os::Duration kMaxRunAge = std::chrono::milliseconds(1500);
// Much of an uplink's work walks its resident pieces. A room that plays thousands of seconds in one
// would make too many, and F8 would wait for all those walks. So past this many, runs are longer.
constexpr size_t kManyPieces = 2048;
// Of actions and readings. A tail is stored on top of its run.
constexpr uint64_t kMostTailBytes = 64 << 10;

}  // namespace

LogWriter::LogWriter(LiveSession& session, History& history, Reporter& reporter)
    : session_(session),
      history_(history),
      reporter_(reporter),
      first_answers_(history),
      next_(session.first_step()) {
  if (const std::optional<StepRange> logged = history_.unbroken_log()) next_ = logged->last + 1;
  const format::LogAccount account = reporter_.log_account();
  for (const format::Steps& gap : account.gaps()) next_ = std::max(next_, Step(gap.last()) + 1);
}

void LogWriter::poll() {
  for (StepRecord& record : session_.room.read_steps()) {
    // An uplink that died before confirming a run is offered its records again.
    if (record.step >= next_) append(std::move(record));
  }
  dropped_ = std::max(dropped_, session_.room.last_dropped_step());
  if (session_.now() - run_started_ >= kMaxRunAge) write_run();
  // Or dropped and repeated records would keep their space until a new one found some.
  if (run_.empty() && next_ > session_.first_step()) session_.room.confirm(next_ - 1);
  if (run_.empty() && dropped_) session_.room.confirm(*dropped_);
}

void LogWriter::flush() {
  write_run();
  if (dropped_) skip_to(*dropped_ + 1);
}

std::optional<format::Packed> LogWriter::tail_with(Step step) {
  const std::optional<StepRange> logged = history_.unbroken_log();
  if (run_.empty() || step < run_.front().step || step > run_.back().step || !logged ||
      logged->last + 1 != run_.front().step || dropped_ >= next_ || run_bytes_ > kMostTailBytes ||
      first_answers_.has_unwritten())
    return std::nullopt;
  if (!tail_) tail_ = format::pack_run(run_);
  return tail_;
}

void LogWriter::skip_to(Step step) {
  if (step <= next_) return;
  write_run();
  const StepRange gap{std::exchange(next_, step), step - 1};
  reporter_.count_drop(format::Piece::LOG, 0, gap, gap.count(), "lost_in_room");
}

void LogWriter::append(StepRecord record) {
  skip_to(record.step);
  // A rescue log that lagged may lack the end of a step. Alone in its run, the record then gives
  // way to the whole one.
  if (!record.messages) write_run();
  if (run_.empty()) run_started_ = session_.now();
  next_ = record.step + 1;
  first_answers_.note(record.step, record.readings);
  record.readings =
      format::store_readings(record.readings, format::kReadingBytesInRun, run_objects_);
  run_bytes_ += record.actions.size() + record.readings.size();
  run_.push_back(std::move(record));
  tail_.reset();
  const uint64_t full_steps = history_.resident().size() >= kManyPieces
                                  ? format::kMaxRunSteps
                                  : std::min(format::kMaxRunSteps, session_.steps_in(1));
  if (run_.size() >= full_steps || run_bytes_ >= format::kRunActionBytes || !run_objects_.empty())
    write_run();
}

void LogWriter::write_run() {
  if (run_.empty()) return;
  first_answers_.write({session_.first_step(), run_.back().step});
  format::Packed packed = format::pack_run(run_);
  format::add_objects(packed, std::exchange(run_objects_, {}));
  history_.add(packed);
  session_.room.confirm(run_.back().step);
  run_.clear();
  run_bytes_ = 0;
}

}  // namespace tickrec::uplink
