#include "rerun/source/log_cursor.hpp"

namespace tickrec::rerun {
namespace {

constexpr uint64_t kStretchBytes = 4 << 20;
constexpr uint64_t kStretchSteps = 10'000;

format::LogReader reader_from(Step first, const format::SessionInfo& session) {
  if (first != Step(0)) return format::LogReader(first);
  return format::LogReader(first, first_chain(session.seed(), session.config()));
}

}  // namespace

LogCursor::LogCursor(Recording& recording, const format::WindowPlan& plan,
                     std::optional<Step> first)
    : recording_(&recording),
      reader_(reader_from(first.value_or(Step(plan.checkpoint().steps().first())),
                          recording.session())) {
  for (const format::Piece& run : plan.log) {
    if (Step(run.steps().last()) >= reader_.next()) unread_.push_back(run);
  }
}

LogCursor::LogCursor(std::deque<StepRecord> records)
    : reader_(records.back().step + 1), records_(std::move(records)) {}

std::vector<protocol::Wanted> LogCursor::next_wanted() const {
  std::vector<protocol::Wanted> wanted;
  uint64_t bytes = 0;
  for (const format::Piece& run : unread_) {
    if (bytes >= kStretchBytes || Step(run.steps().first()) > reader_.next() + kStretchSteps) break;
    wanted.push_back({ObjectId(run.objects(0)), run.bytes()});
    bytes += run.bytes();
  }
  return wanted;
}

void LogCursor::take_next(const Objects& objects) {
  for (const protocol::Wanted& run : next_wanted()) {
    try {
      const bool is_one_step = format::to_range(unread_.front().steps()).count() == 1;
      const format::Object& listed = objects.at(run.id);
      const format::Object best = is_one_step ? recording_->fullest_twin_of(listed) : listed;
      std::ranges::move(reader_.read(best.content()), std::back_inserter(records_));
    } catch (const Error& error) {
      if (error.cause() == Cause::kDenied) throw;
      fail(Cause::kRefused, "{}; a re-run never guesses, so choose steps on one side of that",
           error.what());
    }
    unread_.pop_front();
  }
}

const StepRecord& LogCursor::at(Step step) {
  while (step >= reader_.next()) {
    const std::vector<protocol::Wanted> wanted = next_wanted();
    if (wanted.empty()) fail(Cause::kRefused, "the log has no record of step {}", reader_.next());
    Objects objects;
    const auto keep = [&](format::Object object) { objects.emplace(object.id(), object); };
    recording_->fetch_all(wanted, keep, fmt::format("the log from step {}", reader_.next()));
    take_next(objects);
  }
  TICKREC_ASSERT(step >= records_.front().step);
  StepRecord& record = records_[step - records_.front().step];
  if (recording_ != nullptr && step != Step(0)) recording_->load_readings(record.readings);
  return record;
}

const Bytes& LogCursor::set_up_readings() {
  static const Bytes none;
  if (recording_ != nullptr) return recording_->set_up_readings();
  return records_.front().step == Step(0) ? records_.front().readings : none;
}

void LogCursor::add_readings(Step step, BytesView readings) {
  at(step);
  records_[step - records_.front().step].readings.insert(0, readings);
}

void LogCursor::forget_before(Step step) {
  while (!records_.empty() && records_.front().step < step) records_.pop_front();
}

std::deque<StepRecord> LogCursor::take(StepRange steps) {
  std::deque<StepRecord> records;
  for (Step step = steps.first; step <= steps.last; ++step) {
    records.push_back(at(step));
    if (step == Step(0) && recording_ != nullptr)
      records.back().readings = recording_->set_up_readings();
    forget_before(step);
  }
  return records;
}

std::optional<std::deque<StepRecord>> read_first_steps(Recording& recording, Step last) {
  const StepRange steps{Step(0), last};
  if (!recording.reaches(steps)) return std::nullopt;
  try {
    return LogCursor(recording, recording.plan(steps)).take(steps);
  } catch (const Error& error) {
    if (error.cause() != Cause::kUnavailable) throw;
    return std::nullopt;
  }
}

}  // namespace tickrec::rerun
