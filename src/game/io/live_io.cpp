#include "game/io/live_io.hpp"

#include "game/io/changed_answers.hpp"
#include "game/io/thread_pacer.hpp"

namespace tickrec::game {
namespace {

// To cut one run, those after it are logged again. These two keep that under a megabyte.
constexpr size_t kMostUnsettledRuns = 32;
constexpr uint64_t kLongRunBytes = 16 << 10;

}  // namespace

void LiveIo::begin_step(ClockTimes now) {
  state.clock = now;
  state.log.begin_step();
  has_met_breakpoint_ = false;
  breakpoint_watch_.begin_step();
  clock_.clear();
  append_clock(clock_, now);
  state.log.append_packed(clock_);
  if (state.uses_new_feature) {
    state.log.append({.kind = ReadingKind::kNewFeature,
                      .number = state.uses_newer_feature ? kFeatureOfVersion3 : 0});
  }
  if (state.obstacle != nullptr)
    state.log.append({.kind = ReadingKind::kObstacle, .answer = state.obstacle});
  state.machine.for_each_identity([this](const Reading& identity) { log(identity); });
  if (state.held_files) log_held_files();
  state.held_facts.for_each([this](const Reading& fact) { log(fact); });
  if (state.held_files && state.uses_new_feature)
    log({ReadingKind::kFact, ingame::kFirstAnswersSubject, kStateFact});
}

void LiveIo::inherit_draws(Bytes packed) {
  inherited_draws_ = std::move(packed);
  for (const Reading& draw : unpack_readings(inherited_draws_)) {
    draws_by_name_[draw.number] = draw;
    log(draw);
  }
}

bool LiveIo::recall_first_answers(const IoCall& call) {
  if (call.request != ingame::Request::kRecallDraw) return false;
  const auto draw = draws_by_name_.find(call.number);
  return draw != draws_by_name_.end() &&
         state.answers.try_emplace(question_of(draw->second), IoAnswer{0, draw->second.answer})
             .second;
}

void LiveIo::log_held_files() {
  for (const auto& [slot, file] : state.held_files->open_files()) {
    const ingame::FileHandle handle{slot, file.flags};
    const bool is_read = (file.flags & O_ACCMODE) != O_WRONLY;
    log({ReadingKind::kHeld, file.path, static_cast<uint64_t>(file.flags),
         static_cast<uint64_t>(slot), 0,
         is_read ? state.machine.status_of_open(handle).bytes : Bytes()});
    for (const auto& [offset, size] : file.first_reads) {
      log({.kind = ReadingKind::kHeldBytes,
           .number = offset,
           .version = static_cast<uint64_t>(slot),
           .answer = state.machine.read_open(handle, offset, size).bytes});
    }
  }
}

void LiveIo::log_outlived_breakpoints() {
  if (!state.clock || (!has_met_breakpoint_ && !breakpoint_watch_.may_have_missed())) return;
  state.log.append_last({ReadingKind::kFact,
                         has_met_breakpoint_ ? kBreakpointSubject : kUnseenBreakpointSubject,
                         kStateFact});
}

void LiveIo::end_step() {
  {
    const ReadingLog::InUse takes_back(state.log);
  }  // The server may have recovered from a fault.
  ThreadPacer::of_process().end_step();
  settle_runs();
  log_outlived_breakpoints();
  for (const auto& [name, digest] : state.changes.take())
    log({.kind = ReadingKind::kWritten, .path = name, .version = digest});
  read_back_paths_.clear();
  forget_step();
}

void LiveIo::log(const Reading& reading) {
  const bool is_run = reading.kind == ReadingKind::kBytes && !reading.answer.empty();
  if (!is_run || reading.answer.size() >= kLongRunBytes ||
      unsettled_runs_.size() == kMostUnsettledRuns)
    settle_runs();
  const size_t logged_bytes = state.log.append(reading);
  if (is_run) unsettled_runs_.push_back({question_of(reading), logged_bytes, state.log.end()});
}

void LiveIo::begin_results(ingame::ResultsStart& start) const {
  start = {ingame::ResultsStart::Source::kProcessor, __builtin_ia32_rdtsc()};
}

const IoAnswer& LiveIo::find(const IoQuestion& question, const AskMachine& ask_machine,
                             Asked asked) {
  if (const auto found = state.answers.find(question); found != state.answers.end())
    return may_change(question) ? find_again(question, found->second, ask_machine) : found->second;
  if (asked == Asked::kLook) log_if_read_back(question);
  MachineFiles::Result result = ask_machine();
  log({question.kind, question.path, question.number, question.version, result.error,
       result.bytes});
  IoAnswer& answer = state.answers[question].keep(std::move(result));
  if (may_change(question)) answer.histories = {state.changes.history()};
  return answer;
}

const IoAnswer& LiveIo::find_again(const IoQuestion& question, IoAnswer& first,
                                   const AskMachine& ask_machine) {
  const uint64_t history = state.changes.history();
  if (const auto found = state.changed_answers.find({question, history});
      found != state.changed_answers.end())
    return found->second;
  if (!first.has_changed &&
      (machine() == nullptr || first.histories.empty() || first.histories.back() == history))
    return first;
  const MachineFiles::Result result = ask_machine();
  if (!first.has_changed && -result.error == first.error && result.bytes == first.bytes) {
    first.histories.push_back(history);
    return first;
  }
  first.has_changed = true;
  for (const uint64_t earlier : std::exchange(first.histories, {}))
    keep_changed(question, earlier, static_cast<int>(-first.error), first.bytes);
  return keep_changed(question, history, result.error, result.bytes);
}

const IoAnswer& LiveIo::keep_changed(const IoQuestion& question, uint64_t history, int error,
                                     BytesView bytes) {
  note_newer_feature();
  Bytes buffer;
  log(pack_changed(
      {{question.kind, question.path, question.number, question.version, error, bytes}, history},
      buffer));
  return state.changed_answers[{question, history}].keep({error, Bytes(bytes)});
}

// A late mark has no log of the step that wrote the file, so the step that reads it must say so.
void LiveIo::log_if_read_back(const IoQuestion& question) {
  if (question.kind == ReadingKind::kDevice || read_back_paths_.contains(question.path)) return;
  const uint64_t steps =
      state.changes.steps_since_first_change(question.path, question.kind == ReadingKind::kFolder);
  if (steps == 0) return;
  read_back_paths_.insert(question.path);
  log({.kind = ReadingKind::kReadBack, .path = question.path, .number = steps});
}

LiveIo::UnsettledRun* LiveIo::unsettled_run(const IoQuestion& question) {
  const auto found = std::ranges::find(unsettled_runs_, question, &UnsettledRun::question);
  return found != unsettled_runs_.end() ? &*found : nullptr;
}

void LiveIo::note_seek(const IoQuestion& run, uint64_t offset) {
  const UnsettledRun* const unsettled = unsettled_run(run);
  if (unsettled != nullptr && offset > run.number + unsettled->taken_bytes) settle_runs();
}

void LiveIo::note_cursor(const IoQuestion& run, bool is_last) {
  IoAnswer& answer = state.answers.at(run);
  // The file may have changed since, and a re-run will have what the log has.
  if (const uint64_t size = std::exchange(answer.released_bytes, 0)) {
    std::optional<Bytes> logged = state.log.recall(answer.end_in_log, size);
    answer.kept = logged ? std::move(*logged)
                         : state.machine.read_open({state.cursor.slot, 0}, run.number, size).bytes;
    state.cursor.run = answer.bytes = answer.kept;
  }
  cursors_run_ = unsettled_run(run);
  if (is_last) cursors_run_->is_last = true;
}

void LiveIo::note_taken(const IoCall& read, uint64_t count) {
  if (state.held_files) state.held_files->note_read(*read.file, read.number, count);
  if (cursors_run_ == nullptr) return;
  UnsettledRun& run = *cursors_run_;
  const IoState::Cursor& cursor = state.cursor;
  run.taken_bytes = std::max(run.taken_bytes, cursor.next_offset - cursor.run_offset);
  // A patch that reads in other pieces may look for the end, though the live room did not.
  if (run.is_last && run.taken_bytes == cursor.run.size()) {
    ask({ReadingKind::kBytes, read.path, run.question.version, cursor.next_offset},
        [] { return MachineFiles::Result(); });
  }
}

void LiveIo::settle_runs() {
  state.cursor = {};
  cursors_run_ = nullptr;
  for (; !unsettled_runs_.empty(); unsettled_runs_.pop_front()) {
    const UnsettledRun& run = unsettled_runs_.front();
    IoAnswer& answer = state.answers.at(run.question);
    if (run.taken_bytes < answer.size()) break;
    if (run.taken_bytes < kLongRunBytes) continue;
    Bytes().swap(answer.kept);
    answer = {.released_bytes = run.taken_bytes, .end_in_log = run.end_in_log};
  }
  size_t logged_bytes = 0;
  for (const UnsettledRun& run : unsettled_runs_) logged_bytes += run.logged_bytes;
  state.log.take_back(logged_bytes);
  for (const UnsettledRun& run : unsettled_runs_) {
    const auto& [kind, path, version, offset] = run.question;
    BytesView& bytes = state.answers.at(run.question).bytes;
    bytes = bytes.substr(0, run.taken_bytes);
    state.log.append({kind, path, offset, version, 0, bytes});
  }
  unsettled_runs_.clear();
}

}  // namespace tickrec::game
