#include "rerun/trial/plays.hpp"

#include <numeric>

#include "base/container.hpp"
#include "base/limits.hpp"
#include "game/server/config.hpp"
#include "rerun/replay/opening.hpp"
#include "rerun/trial/later_readings.hpp"
#include "rerun/trial/sent_world.hpp"
#include "rerun/trial/server_inputs.hpp"

namespace tickrec::rerun {
namespace {

using enum Ending::Kind;

constexpr uint64_t kSecondsAfterFailure = 30;  // Of the recorded inputs, if there are so many.
constexpr uint64_t kTailSeconds = 10;  // After the recording, for a failure that is only put off.
constexpr uint64_t kShortSeconds = 5;  // After the failure.
constexpr uint64_t kNewRoomSeconds = 90;
constexpr uint64_t kMemoryForPlays = 4096 * limits::kMiB;
// Each has about eight descriptors, and a process is usually allowed 1,024.
constexpr uint64_t kMostAtOnce = 48;
// For a patch that cures the bug only while a room is young. It is 33 hours at 30 steps a second,
// exact as a float, and a multiple of the usual periods: 1 to 16, 100 and 3,600.
constexpr uint64_t kStepsFarAhead = 3'603'600;
// Between the wall clocks of two rooms of other seeds. It changes each unit from seconds down.
constexpr uint64_t kOtherRoomsLagUs = 1'001'003;
// Each costs a process and a copy of the world. One for each player would all show the same.
constexpr size_t kMostCounters = 8;

// Each play brings its own log.
Contender contender_at(Step step, Snapshot start, const format::SessionInfo& session,
                       const PlayerOptions& player, const Trial& trial) {
  if (start.step < step || !start.world) {
    Replay replay(session, std::move(start), {step, step},
                  {.player = player.silent(), .watch = true, .verify = false});
    catch_up(replay, trial);
    start = replay.snapshot();
  }
  start.log_cursor = LogCursor(std::deque<StepRecord>(1));
  return {.start = std::move(start), .files = player.files};
}

// If a play threw within these braces, GCC 12 would destroy the other member twice.
PlayResult result_of(Ending ending) { return {.ending = std::move(ending)}; }

Ending as_stop(const Ending& exited, const Play& play) {
  return {kStopped, exited.step, fmt::format("{} {}", exited.exit.value().how(), play.where)};
}

// Rule 36.
std::deque<StepRecord> to_vary(const format::SessionInfo& session, std::deque<StepRecord> records) {
  if (!server_wire::Config::is_a_servers(session.config())) return records;
  return with_inputs_as_actions(std::move(records));
}

}  // namespace

Plays::Plays(Recording& recording, const Trial& trial, const PatchedStart& start,
             const PlayerOptions& patch_player, const PlayTerms& terms)
    : session_(recording.session()),
      trial_(trial),
      terms_(terms),
      player_(trial.player),
      patch_player_(patch_player),
      usual_from_step_0_(trial.player.usual_readings),
      builds_{contender_at(terms.start, start.original, session_, trial.player, trial),
              contender_at(terms.start, start.patched, session_, patch_player, trial)},
      time_to_open_(trial.share_workers ? rerun::time_to_open(recording, terms.steps)
                                        : os::Duration()),
      time_for_a_step_(recording.time_to_play(1)) {
  if (trial.share_workers) {
    const PatchedWorld world =
        world_for_workers(recording, trial, start, builds_.patched.start, patch_player);
    has_world_for_workers_ = world.has_stone() || start.method != Method::kFromStep0;
    PlayRequest request;
    if (world.has_stone() || !has_world_for_workers_) *request.mutable_world() = world;
    world_to_send_ = request.SerializeAsString();
  }
  const uint64_t second = session_.steps_per_second();
  const Step first = terms.start;
  const Step last = std::min(terms.steps.last, terms.failure + kSecondsAfterFailure * second);
  past_the_bug_ = std::max(last, (terms.is_a_crash ? last : terms.failure) + second);
  LogCursor log = start.original.log_cursor;
  for (Step step = terms.steps.first; step < first; ++step) {
    note_joins(log.at(step), earlier_joins_);
    log.forget_before(step);
  }
  window_ = {log.take({first, last}), last - first + kTailSeconds * second};
  player_.usual_readings = std::make_shared<Bytes>(usual_readings(window_.records, recording));
  window_.records = to_vary(session_, std::move(window_.records));
  learn_joins_of_leavers(recording);
  player_.allowed_imports = patch_player.allowed_imports;
  player_.rest_of_last_step = patch_player.rest_of_last_step;
  builds_.patched.side_globals = side_globals_of(*start.patched.program, start.started_afresh);
}

bool Plays::add_other_rooms(Recording& recording) {
  if (!new_room_.records.empty()) return true;
  const Step end(steps_of({PlayTask::Kind::kNewRoom}));
  if (auto log = read_first_steps(recording, end))
    new_room_ = {to_vary(session_, *std::move(log)), end.number()};
  return !new_room_.records.empty();
}

bool Plays::add_session(Recording& recording) {
  if (!whole_session_.records.empty()) return true;
  if (auto log = read_first_steps(recording, terms_.steps.last)) {
    whole_session_ = {*std::move(log), "when it plays the session from step 0", session_.seed(),
                      terms_.steps.first};
  }
  return !whole_session_.records.empty();
}

bool Plays::may_seed_itself() const {
  return std::ranges::any_of(new_room_.records, may_take_a_seed);
}

size_t Plays::most_at_once() const {
  const uint64_t fitting =
      std::min(kMemoryForPlays, usable_memory() / 4) / builds_.patched.start.world->view().size();
  return std::max<uint64_t>(std::min<uint64_t>({trial_.jobs, kMostAtOnce, fitting}), 1);
}

uint64_t Plays::steps_of(const PlayTask& task) const {
  using enum PlayTask::Kind;
  const uint64_t second = session_.steps_per_second(), session = terms_.steps.last.number();
  if (task.kind == kFromStep0) return session;
  if (task.kind == kOtherSeed) return session + kTailSeconds * second;
  if (task.kind == kNewRoom) return std::min(session, kNewRoomSeconds * second);
  if (task.kind == kShort) return terms_.failure - terms_.near_start + kShortSeconds * second;
  return (task.is_long() ? kLaps : 1) * window_.steps;
}

PlayResult Plays::play(Contenders& lane, const PlayTask& task) {
  using enum PlayTask::Kind;
  switch (task.kind) {
    case kNudged:
    case kPaused:
      return try_nudged(lane, task, window_);
    case kShort:
      return try_short(lane, task);
    case kNewRoom:
      return try_nudged(lane, task, new_room_);
    case kOtherSeed:
      return try_other_seed(lane, task.number);
    case kDelayed:
      return try_patch(
          lane,
          {delay(window_.records, window_.steps, task.number),
           task.number == 0 ? "when play goes on after them" : "when they all come a moment later"},
          Excuse::kStopInThatStep);
    case kLong:
      learn_laps(lane);
      return try_long_play(lane, task.number, {});
    case kFarAhead:
      return try_far_ahead(lane);
    case kRepeatedTrigger:
      learn_laps(lane);
      return try_repeating_the_trigger(lane, task.number);
    case kFromStep0:
      break;
  }
  return result_of(play_from_step_0(lane.patched));
}

PlayResult Plays::repeat(const Play& play) const {
  Contenders lane = builds_;
  return try_patch(lane, play, Excuse::kNone);
}

Ending Plays::play_from_step_0_with_usual_files(Recording& recording) {
  usual_from_step_0_ = std::make_shared<Bytes>(usual_readings(whole_session_.records, recording));
  Contender patched = builds_.patched;
  return play_from_step_0(patched);
}

Ending Plays::play_from_step_0(Contender& patched) const {
  Ending ending = run(patched, whole_session_);
  return ending.exit && ending.step < terms_.failure ? as_stop(ending, whole_session_) : ending;
}

PlayResult Plays::try_nudged(Contenders& lane, const PlayTask& task, const Script& script) const {
  Play play{nudge(script.records, script.steps, task.number), "when the inputs are nudged"};
  if (task.kind == PlayTask::Kind::kNewRoom) {
    play.where = "in a room with another seed";
    play.seed = session_.seed() + task.number;
  }
  if (task.kind == PlayTask::Kind::kPaused) play.records = with_pauses(play.records, task.number);
  if (task.is_originals) return result_of(run(lane.original, play));
  return try_patch(lane, play, Excuse::kStopByThen);
}

// Dice that no input moves differ only in such a room, and a patch that merely rolls them once more
// fails there where the original does not. Nothing else counts, since another room may have other
// bugs, or lack what the check reads.
//
// A game may seed itself, so the room has other random bytes and another time too. It does without
// those if they lead the game to what the live room did not read, such as a file of another name.
PlayResult Plays::try_other_seed(Contenders& lane, uint32_t number) const {
  Play play{nudge(to_vary(session_, whole_session_.records), steps_of({PlayTask::Kind::kOtherSeed}),
                  number),
            "in a room with another seed", session_.seed() + 1 + number, terms_.steps.first};
  const std::deque<StepRecord> as_recorded = std::move(play.records);
  Ending ending{kCutShort};
  for (const uint64_t later_us : {(number + 1) * kOtherRoomsLagUs, uint64_t{0}}) {
    if (ending.kind != kCutShort) break;
    play.records = with_other_dice(as_recorded, number, later_us);
    ending = run(lane.patched, play);
  }
  if (ending.kind == kCutShort) {
    play.records = as_recorded;
    ending = run(lane.patched, play);
  }
  if (!shows_the_bug(ending)) return {};
  const Ending theirs = run(lane.original, play);
  if (theirs.step < ending.step || (theirs.step == ending.step && theirs.kind != kFinished))
    return {};
  return {std::move(play), std::move(ending)};
}

// They share the recorded steps up to their start, which each build plays only once.
PlayResult Plays::try_short(Contenders& lane, const PlayTask& task) {
  const auto bring_near = [&](Snapshot start, const PlayerOptions& player) {
    start.log_cursor = LogCursor(window_.records);
    return contender_at(terms_.near_start, std::move(start), session_, player, {});
  };
  std::unique_lock lock(nearing_);
  if (!near_builds_) {
    near_builds_ = {bring_near(builds_.original.start, trial_.player),
                    bring_near(builds_.patched.start, patch_player_)};
  }
  Contenders near = *near_builds_;
  lock.unlock();
  near.original.stop = near.patched.stop = lane.patched.stop;

  Script script{.steps = steps_of(task)};
  std::ranges::copy_if(
      window_.records, std::back_inserter(script.records), [&](const StepRecord& one) {
        return one.step >= terms_.near_start && one.step <= terms_.near_start + script.steps;
      });
  return try_nudged(near, task, script);
}

// Whether a play met the recorded inputs so many times, and a second more, before it ended.
bool Plays::got_through(const Ending& ending, uint64_t laps) const {
  return ending.kind == kFinished ||
         (!ending.is_failure() && ending.step > past_the_bug_ + (laps - 1) * window_.steps);
}

// Whether the original has met this bug, and not another.
bool Plays::shows_the_bug(const Ending& ending) const {
  return ending.kind == kFailedCheck || (ending.kind == kStopped && terms_.is_a_crash);
}

// An exit is a stop, unless the server was asked for it or the original makes it too. With code 0
// it is one only in the place of the recorded bug, since a room may end where the original never
// gets.
Ending Plays::judge_exit(Contenders& lane, const Play& play, Ending ending, Excuse excuse) const {
  if (!ending.exit) return ending;
  const uint64_t second = session_.steps_per_second();
  if (ending.exit->code == 0 &&
      (excuse == Excuse::kStopByThen || ending.step > terms_.failure + second))
    return ending;
  const auto has_asked = [&](const StepRecord& one) {
    return one.step <= ending.step && asks_to_end(one);
  };
  if (std::ranges::any_of(with_packets_as_actions(play.records), has_asked)) return ending;
  const std::optional<ServerExit> theirs = run_unchecked(lane.original, play).exit;
  if (theirs && theirs->code == ending.exit->code && theirs->step <= ending.step + second)
    return ending;
  return as_stop(ending, play);
}

PlayResult Plays::try_patch(Contenders& lane, const Play& play, Excuse excuse) const {
  const Ending ending = judge_exit(lane, play, run(lane.patched, play), excuse);
  const bool may_be_the_bug = terms_.is_a_crash && ending.step != play.records.front().step;
  if (ending.kind == kStopped && !may_be_the_bug && excuse != Excuse::kNone) {
    // Rule 36: in such a play a server may read the recorded packets as garbage.
    if (auto records = without_packets_from(ending.step, play.records)) {
      Play silent = play;
      silent.records = *std::move(records);
      return try_patch(lane, silent, excuse);
    }
    const Ending theirs = run_unchecked(lane.original, play);
    if (theirs.kind == kStopped && (theirs.step == ending.step ||
                                    (excuse == Excuse::kStopByThen && theirs.step < ending.step)))
      return result_of({kSaysNothing, ending.step});
  }
  return {ending.is_failure() ? play : Play(), ending};
}

PlayResult Plays::try_with_counters_run_out(const std::vector<std::string>& new_state) const {
  Contenders lane = builds_;
  Play play{.records = delay(window_.records, terms_.failure - window_.records.front().step, 0),
            .first_checked = terms_.failure - 1};
  std::optional<std::vector<Counter>> counters;
  std::vector<Counter> counting;
  watch_patch(play, [&](const types::WorldView& world) {
    if (!counters) counters = find_counters(world, new_state);
    for (Counter& counter : *counters) {
      const uint64_t change =
          static_cast<uint64_t>(counter.value_in(world).value_or(counter.value)) - counter.value;
      counter.counts_down = change == UINT64_MAX;
      if (change == 1 || counter.counts_down) counting.push_back(counter);
    }
  });
  if (counting.empty() || !shows_the_bug(run(lane.original, play))) return {};
  counting.resize(std::min(counting.size(), kMostCounters));
  for (const Counter& counter : counting) {
    play.run_out = {counter};
    play.where = fmt::format("once its new {} has counted far enough", counter.name);
    const Ending ending = run(lane.patched, play);
    if (shows_the_bug(ending) && ending.step == terms_.failure)
      return never_turns_back(counter) ? PlayResult{play, ending} : PlayResult();
  }
  return {};
}

// In a long play. If so, it does run out in the end.
bool Plays::never_turns_back(const Counter& counter) const {
  std::optional<int64_t> last;
  bool has_turned = false;
  watch_patch(long_play(0), [&](const types::WorldView& world) {
    const std::optional<int64_t> now = counter.value_in(world);
    if (last && now && (counter.counts_down ? *now > *last : *now < *last)) has_turned = true;
    last = now;
  });
  return !has_turned;
}

void Plays::watch_patch(const Play& play,
                        std::function<void(const types::WorldView&)> watch) const {
  Contender patched = builds_.patched;
  patched.watch = std::move(watch);
  run(patched, play);
}

// No room could leap so, and the world's timers all run out. So it counts only if both builds
// fail in the very step in which the original did.
PlayResult Plays::try_far_ahead(Contenders& lane) const {
  if (!fails_after_leap(lane.patched, kStepsFarAhead) ||
      !fails_after_leap(lane.original, kStepsFarAhead) || is_for_a_skipped_step(lane.patched))
    return {};
  Play play = leaping(kStepsFarAhead, 0);
  const Ending ending = run(lane.patched, play);
  return {std::move(play), ending};
}

// A timer may end in one exact step, and a leap over that leaves a world which no room could
// have. Then the shortest leap that fails does so for where it lands, and not for when the bug
// comes.
bool Plays::is_for_a_skipped_step(Contender& patched) const {
  uint64_t passes = 0, fails = kStepsFarAhead;
  while (fails - passes > 1) {
    const uint64_t middle = std::midpoint(passes, fails);
    (fails_after_leap(patched, middle) ? fails : passes) = middle;
  }
  return fails_after_leap(patched, fails, 1) && !fails_after_leap(patched, passes, 1);
}

bool Plays::fails_after_leap(Contender& build, uint64_t steps, uint64_t steps_late) const {
  const Ending ending = run(build, leaping(steps, steps_late));
  return shows_the_bug(ending) && ending.step == terms_.failure + steps + steps_late;
}

Play Plays::leaping(uint64_t steps, uint64_t steps_late) const {
  const std::deque<StepRecord>& recorded = window_.records;
  return {leap(delay(recorded, terms_.failure + steps_late - recorded.front().step, steps_late),
               steps, session_.steps_per_second()),
          "when the room is much older"};
}

Ending Plays::run(Contender& build, const Play& play) const {
  PlayerOptions player = player_;
  if (play.seed == session_.seed()) player.usual_readings = usual_from_step_0_;
  return play_out(session_, player, build, play, trial_.check ? &*trial_.check : nullptr,
                  [&] { keep_going(build.stop); });
}

Ending Plays::run_unchecked(Contender& build, const Play& play) const {
  return play_out(session_, player_, build, play, nullptr, [&] { keep_going(build.stop); });
}

void Plays::keep_going(const std::stop_token& stop) const {
  if (stop.stop_requested()) fail(Cause::kInternal, "the play is no longer needed");
  static std::mutex reporting;  // Two sets of plays may share a trial.
  const std::scoped_lock lock(reporting);
  if (trial_.progress) trial_.progress(terms_.steps.first + done_.load(), terms_.steps);
}

}  // namespace tickrec::rerun
