#include "game/io/simulated_io.hpp"

#include <fmt/format.h>

#include "base/text.hpp"
#include "game/io/call_table.hpp"
#include "game/io/folder_names.hpp"

namespace tickrec::game {

void SimulatedIo::simulate_other_play(Bytes usual_readings) {
  FirstFiles first;
  usual_ = std::move(usual_readings);
  for (const Reading& reading : unpack_readings(usual_)) {
    if (reading.kind == ReadingKind::kReadBack) {
      first.add(reading);
    } else {
      usual_by_path_[reading.path].push_back(reading);
    }
  }
  disk_.emplace(std::move(first));
}

void SimulatedIo::note_restored_world() {
  if (disk_) disk_->start_as_recorded();
  steps_since_restore_ = 0;
}

void SimulatedIo::note_readings(std::span<const Reading> readings) {
  usual_paths_in_step_.clear();
  if (unknown_files_) unknown_files_->note_readings(readings);
  if (!disk_) return;
  constexpr int64_t kMicrosecondNs = 1000;
  if (state.clock) disk_->set_time(state.clock->unix_us * kMicrosecondNs);
  const Bytes names = names_as_step_starts(readings, {});
  for (const Reading& folder : unpack_readings(names)) {
    if (!state.changes.has_departed(folder.path) &&
        !state.changes.has_listing_departed(folder.path))
      disk_->learn(folder);
  }
}

bool SimulatedIo::has_passed_breakpoint() const {
  return RecordedIo::has_passed_breakpoint() || usual_by_path_.contains(kBreakpointSubject);
}

bool SimulatedIo::has_passed_unknown_breakpoint() const {
  return passes_breakpoints() && PassedBreakpoints::has_passed_any() && !has_passed_breakpoint();
}

void SimulatedIo::end_step() {
  if (steps_since_restore_) ++*steps_since_restore_;
  usual_paths_in_step_.clear();
  RecordedIo::end_step();
}

bool SimulatedIo::is_as_in_room(const char* path) const {
  return RecordedIo::is_as_in_room(path) &&
         !(unknown_files_ && unknown_files_->spoiler_of(ReadingKind::kBytes));
}

void SimulatedIo::note_link(BytesView path, BytesView targets) {
  if (disk_) disk_->note_link(path, targets);
}

int64_t SimulatedIo::answer(const CallRule& rule, const IoCall& call) {
  if (disk_ && call.path != nullptr) add_usual_answers(call.path);
  const int64_t result = RecordedIo::answer(rule, call);
  has_just_drawn_ = call.request == ingame::Request::kReadDevice && call.file == nullptr;
  if (result != ingame::kUnrecorded && rule.model != nullptr) rule.model(*this, call, result);
  return result;
}

std::optional<int64_t> SimulatedIo::answer_unlogged(const CallRule& rule, const IoCall& call) {
  // An engine's load() only sets up again what the live room had.
  if (ingame::exchange().call == ingame::Call::kResume) {
    if (const auto result = RecordedIo::answer_unlogged(rule, call)) return result;
  }
  return rule.simulate != nullptr ? rule.simulate(*this, call) : std::nullopt;
}

const IoAnswer& SimulatedIo::find(const IoQuestion& question, const AskMachine& ask_machine,
                                  Asked asked) {
  if (const auto spoiler =
          unknown_files_ ? unknown_files_->spoiler_of(question.kind) : std::nullopt;
      spoiler && asked == Asked::kLook && !state.changes.has_departed(question.path)) {
    return refuse(fmt::format("reads {} after writing {}, which is new and may be a link to it",
                              printable(question.path), printable(*spoiler)));
  }
  // Where a play has left a path otherwise than the room, only its own disk knows what would work.
  return RecordedIo::find(question, ask_machine, disk_ ? Asked::kLook : asked);
}

// Runs of bytes must not overlap, so they all come from one step.
void SimulatedIo::add_usual_answers(const char* path) {
  if (steps_since_restore_ && disk_->first().is_changed_after(path, *steps_since_restore_)) return;
  const auto usual = usual_by_path_.find(path);
  if (usual == usual_by_path_.end() || !usual_paths_in_step_.insert(usual->first).second) return;
  const auto run = state.answers.lower_bound({ReadingKind::kBytes, path, 0, 0});
  const bool has_runs = run != state.answers.end() && run->first.kind == ReadingKind::kBytes &&
                        run->first.path == path;
  for (const Reading& reading : usual->second) {
    if (!has_runs || reading.kind != ReadingKind::kBytes)
      state.answers.try_emplace(question_of(reading), IoAnswer{-reading.error, reading.answer});
  }
}

}  // namespace tickrec::game
