#include "game/io/recorded_io.hpp"

#include <fmt/format.h>

#include "base/text.hpp"
#include "game/io/call_table.hpp"
#include "game/io/calls.hpp"
#include "game/io/changed_answers.hpp"

namespace tickrec::game {
namespace {

constexpr const char* kConsoleSetting = "the format of a standard stream";

std::string describe(const IoQuestion& question, bool was_changed) {
  const std::string path = printable(question.path);
  if (question.kind == ReadingKind::kDevice)
    return fmt::format("takes bytes from {} that the live room did not", path);
  if (was_changed)
    return fmt::format("reads {} after changing it otherwise than the live room", path);
  return fmt::format("reads from {} what the live room did not", path);
}

}  // namespace

void RecordedIo::begin_step(Bytes readings, SharedBytes more_readings) {
  forget_step();
  live_changes_.clear();
  recalled_.clear();
  lent_.clear();
  passed_breakpoints_.reset();
  recorded_ = std::move(readings);
  more_recorded_ = std::move(more_readings);
  std::vector<Reading> unpacked = unpack_readings(recorded_);
  std::ranges::copy(unpack_readings(more_recorded_), std::back_inserter(unpacked));
  if (state.held_files) state.held_files->note_readings(unpacked);
  for (const Reading& reading : unpacked) {
    if (reading.kind == ReadingKind::kClock) {
      state.clock = times_of(reading);
    } else if (reading.kind == ReadingKind::kWritten) {
      live_changes_.emplace(reading.path, reading.version);
    } else if (reading.kind == ReadingKind::kChanged) {
      const auto [changed, history] = unpack_changed(reading);
      state.changed_answers[{question_of(changed), history}] = {-changed.error, changed.answer};
    } else {
      state.answers[question_of(reading)] = {-reading.error, reading.answer};
    }
  }
  for (const auto& [key, answer] : state.changed_answers)
    state.answers[key.first].has_changed = true;
  note_readings(unpacked);
  const bool may_have_passed =
      has_passed_breakpoint() ||
      state.answers.contains({ReadingKind::kFact, kUnseenBreakpointSubject, 0, kStateFact});
  if (may_have_passed && !calls::is_handled_by_game(SIGTRAP)) passed_breakpoints_.emplace();
}

bool RecordedIo::has_passed_breakpoint() const {
  return state.answers.contains({ReadingKind::kFact, kBreakpointSubject, 0, kStateFact});
}

void RecordedIo::log(const Reading& reading) {
  for (const char* const subject : {ingame::kOtherDiceSubject, ingame::kOtherVariablesSubject}) {
    if (reading.path == subject) other_settings_[subject] = 1;
  }
  if (reading.path == ingame::kConsoleSubject) console_before_ = reading.answer;
  if (reading.path == ingame::kChangedConsoleSubject) console_after_ = reading.answer;
}

// An older room logged only how each step began.
void RecordedIo::compare_console() {
  const auto rooms = [this](const char* subject, BytesView otherwise) {
    const auto found = state.answers.find({ReadingKind::kFact, subject, 0, kStateFact});
    return found != state.answers.end() ? found->second.bytes : otherwise;
  };
  const Bytes& own = console_after_.empty() ? console_before_ : console_after_;
  if (own == rooms(ingame::kChangedConsoleSubject, rooms(ingame::kConsoleSubject, {}))) {
    other_settings_.erase(kConsoleSetting);
  } else {
    other_settings_[kConsoleSetting] = XXH64(own.data(), own.size(), 0);
  }
  console_before_.clear();
  console_after_.clear();
}

// Any other game has its variables and its working folder in its world.
void RecordedIo::compare_engines_settings(const FileChanges::Digests& own) {
  std::vector<std::pair<std::string, uint64_t>> others;
  std::ranges::set_symmetric_difference(own, live_changes_, std::back_inserter(others));
  for (const auto& [name, digest] : others) {
    if (name.starts_with('$')) other_settings_["the variable " + name] += digest;
    if (name == FileChanges::kWorkingFolder) other_settings_["the working folder"] += digest;
  }
}

void RecordedIo::end_step() {
  compare_console();
  const FileChanges::Digests own = state.changes.take();
  if (state.held_files) compare_engines_settings(own);
  state.changes.note_departures(own, std::exchange(live_changes_, {}));
  forget_step();
  passed_breakpoints_.reset();
  Bytes().swap(recorded_);
  more_recorded_ = {};
}

bool RecordedIo::is_as_in_room(const char* path) const { return !state.changes.has_departed(path); }

void RecordedIo::begin_results(ingame::ResultsStart& start) const {
  using enum ingame::ResultsStart::Source;
  if (state.still_step == ingame::exchange().step) {
    start.source = kLogButStandStill;
  } else {
    start.source = state.invents_other_results ? kLogButInventOthers : kLog;
  }
}

int64_t RecordedIo::answer(const CallRule& rule, const IoCall& call) {
  if (!first_answers_.empty()) note_asker();
  // The game may go on for a while after a refusal, and no later answer must hide that.
  std::optional<std::string> earlier = std::exchange(state.unrecorded, std::nullopt);
  int64_t result = IoSource::answer(rule, call);
  if (result == ingame::kUnrecorded && rule.if_unlogged == CallRule::IfUnlogged::kTryOtherTurns)
    result = answer_in_other_turns(rule, call);
  if (result == ingame::kUnrecorded) result = answer_unlogged(rule, call).value_or(result);
  if (result == ingame::kUnrecorded && recall_first_answers(call)) {
    if (call.request == ingame::Request::kReadDevice) --state.progress.device_reads[call.path];
    state.cursor = {};
    result = IoSource::answer(rule, call);
  }
  if (earlier || result != ingame::kUnrecorded) state.unrecorded = std::move(earlier);
  return result;
}

void RecordedIo::offer_first_answers(Asker asker, Bytes packed) {
  const auto [offer, is_new] = first_answers_.emplace(asker, std::move(packed));
  TICKREC_ASSERT(is_new);
  for (const Reading& reading : unpack_readings(offer->second))
    first_by_path_[{asker, reading.path}].push_back(reading);
}

// Whoever asks after a static may want the file as it is now, so it must not find the old answers.
void RecordedIo::note_asker() {
  const ingame::Exchange& now = ingame::exchange();
  const Asker outside_statics = now.call == ingame::Call::kResume ? kLoadAsker : kStepAsker;
  const Asker asker = now.running_static != 0 ? now.running_static : outside_statics;
  if (std::exchange(asker_, asker) == asker) return;
  recalled_.clear();
  for (const IoQuestion& question : std::exchange(lent_, {})) {
    const auto answer = state.answers.find(question);
    if (answer == state.answers.end()) continue;
    std::erase_if(state.progress.listings,
                  [&](const auto& listing) { return listing.second.entries == &answer->second; });
    state.answers.erase(answer);
    state.cursor = {};
  }
}

bool RecordedIo::recall_first_answers(const IoCall& call) {
  if (call.path == nullptr) return false;
  if (asker_ == ingame::kConstructorsAsker) return recall_constructors_answers();
  auto found = first_by_path_.find({asker_, call.path});
  if (found == first_by_path_.end()) found = first_by_path_.find({kAnyAsker, call.path});
  // To make sure that a file is there changes none that was.
  const uint64_t own_version = state.changes.own_version_of(call.path);
  if (found == first_by_path_.end() || !FileChanges::is_untouched(own_version)) return false;
  // The runs of a file that the engine has got back go by its slot.
  const uint64_t version = calls::version_of(state, call.path, call.file);
  const bool wants_runs = rule_for(call)->subject == CallRule::Subject::kBytes;
  const std::optional<uint64_t> as_version =
      wants_runs || own_version != 0 ? std::optional(version) : std::nullopt;
  if (!recalled_.emplace(found->first.second, wants_runs, as_version).second) return false;
  const size_t before = lent_.size();
  for (const Reading& first : found->second) {
    if ((first.kind == ReadingKind::kBytes) != wants_runs) continue;
    if (own_version != 0 && first.error != 0) continue;
    Reading reading = first;
    reading.version = as_version.value_or(first.version);
    if (state.answers.try_emplace(question_of(reading), IoAnswer{-first.error, first.answer})
            .second) {
      lent_.push_back(question_of(reading));
      append_reading(asked_again_[asker_], reading);
    }
  }
  return lent_.size() > before;
}

// They have versions of their own, so all are lent at once, as they are.
bool RecordedIo::recall_constructors_answers() {
  const auto offer = first_answers_.find(asker_);
  if (offer == first_answers_.end() || !lent_.empty()) return false;
  for (const Reading& reading : unpack_readings(offer->second)) {
    if (state.answers.try_emplace(question_of(reading), IoAnswer{-reading.error, reading.answer})
            .second)
      lent_.push_back(question_of(reading));
  }
  asked_again_.try_emplace(asker_);  // Whoever made the offer has them, and they may be large.
  return !lent_.empty();
}

std::optional<int64_t> RecordedIo::answer_unlogged(const CallRule& rule, const IoCall& call) {
  if (rule.if_unlogged == CallRule::IfUnlogged::kMakeOnce)
    return made_unlogged_.emplace(call.path).second ? 0 : -EEXIST;
  return rule.if_unlogged == CallRule::IfUnlogged::kSucceed ? std::optional(0) : std::nullopt;
}

// A patch may look on the other side of a lock. Nothing need have changed at that lock.
int64_t RecordedIo::answer_in_other_turns(const CallRule& rule, const IoCall& call) {
  int64_t result = ingame::kUnrecorded;
  const uint64_t now = state.changes.others_turns();
  const std::optional<std::string> reason = state.unrecorded;
  for (const uint64_t turns : other_turns_of(call.path)) {
    state.changes.set_others_turns(turns);
    state.cursor = {};
    result = IoSource::answer(rule, call);
    if (result != ingame::kUnrecorded) break;
  }
  state.changes.set_others_turns(now);
  state.unrecorded = reason;
  return result;
}

// Those in which the room asked about the path: the earlier from the last, and then the later.
std::vector<uint64_t> RecordedIo::other_turns_of(const char* path) const {
  std::set<uint64_t> found;
  for (const auto& [question, answer] : state.answers) {
    if (question.path != path) continue;
    if (const auto turns = state.changes.turns_of(path, question.version)) found.insert(*turns);
  }
  const uint64_t now = state.changes.others_turns();
  std::vector<uint64_t> turns(std::reverse_iterator(found.lower_bound(now)), found.rend());
  turns.insert(turns.end(), found.upper_bound(now), found.end());
  return turns;
}

const IoAnswer& RecordedIo::find(const IoQuestion& question, const AskMachine& /*ask_machine*/,
                                 Asked asked) {
  const FileChanges& changes = state.changes;
  if (asked == Asked::kLook &&
      (changes.has_departed(question.path) ||
       (question.kind == ReadingKind::kFolder && changes.has_listing_departed(question.path))))
    return refuse(describe(question, true));
  const auto first = state.answers.find(question);
  if (first == state.answers.end())
    return refuse(describe(question, changes.own_version_of(question.path) != 0));
  if (!first->second.has_changed || !may_change(question)) return first->second;
  const auto changed = state.changed_answers.find({question, changes.history()});
  return changed != state.changed_answers.end() ? changed->second
                                                : refuse(describe(question, true));
}

const IoAnswer& RecordedIo::refuse(std::string what) {
  static const IoAnswer unrecorded{ingame::kUnrecorded};
  state.unrecorded = std::move(what);
  return unrecorded;
}

}  // namespace tickrec::game
