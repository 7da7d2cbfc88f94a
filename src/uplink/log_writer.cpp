#include "uplink/log_writer.hpp"

#include "format/log.hpp"
#include "format/stored_readings.hpp"

namespace tickrec::uplink {
namespace {

// For a room that pauses or runs slowly. One that keeps time fills its runs sooner.
constexpr os::Duration kMaxRunAge = std::chrono::milliseconds(1500);
// More of one step's readings than this go into objects, which other rooms can share.
constexpr size_t kReadingBytesInRun = 64 * limits::kKiB;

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
  record.readings = format::store_readings(record.readings, kReadingBytesInRun, run_objects_);
  run_bytes_ += record.actions.size() + record.readings.size();
  run_.push_back(std::move(record));
  const uint64_t full_steps = std::min(format::kMaxRunSteps, session_.steps_in(1));
  if (run_.size() >= full_steps || run_bytes_ >= format::kRunActionBytes || !run_objects_.empty())
    flush();
}

void LogWriter::flush() {
  if (run_.empty()) return;
  format::Packed packed = format::pack_run(run_);
  format::add_objects(packed, std::exchange(run_objects_, {}));
  history_.add(packed);
  session_.room.confirm(run_.back().step);
  run_.clear();
  run_bytes_ = 0;
}

}  // namespace tickrec::uplink
