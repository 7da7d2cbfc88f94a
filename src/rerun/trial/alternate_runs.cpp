#include "rerun/trial/alternate_runs.hpp"

#include <atomic>
#include <future>
#include <mutex>
#include <numeric>
#include <ranges>
#include <set>

#include "base/limits.hpp"
#include "game/server/config.hpp"
#include "rerun/trial/input_variations.hpp"
#include "rerun/trial/later_readings.hpp"
#include "rerun/trial/server_inputs.hpp"

namespace tickrec::rerun {
namespace {

// If the patch fails a quarter as often as the original, the chance that all of the first 20
// failures are the original's is 1%. If it fails as often, it is one in a million.
constexpr size_t kEscapesNeeded = 20;
// A patch that fails a twentieth as often is missed in so many once in 100 times.
constexpr size_t kEscapesSought = 96;
// Plays that fail in one step may all be one accident, which the nudges left as it was.
constexpr size_t kEscapedStepsNeeded = 6;
// A bug that shows in one play of eight is missed in 48 once in 600 times.
constexpr size_t kFewestPlays = 48;
constexpr size_t kMostPlays = 240;
// The results are looked at after each round, so that the verdict does not depend on timing.
constexpr size_t kPlaysInRound = 12;
// A cause that no input affects, such as a spawner's own dice, is the same in every nudged play.
constexpr size_t kNewRoomInEvery = 3;
// For a patch that only puts the bug off. Together they cost a third more than the fewest plays. A
// bug that shows in one play of eight shows twice in one of them 97 times in 100.
constexpr size_t kLongPlays = 4;
constexpr uint64_t kLaps = 16;
constexpr uint64_t kLeadSeconds = 30;  // Before the failure: a mark's usual window.
constexpr uint64_t kTailSeconds = 10;  // After the recording, for a failure that is only put off.
constexpr uint64_t kNewRoomSeconds = 90;
constexpr uint64_t kMemoryForPlays = 4096 * limits::kMiB;

// A coincidence of inputs comes again with these, beside other dice and in odd and even steps.
constexpr std::array<uint64_t, 3> kDelays = {1, 2, 3};
// For a patch that cures the bug only while a room is young. It is 33 hours at 30 steps a second,
// exact as a float, and a multiple of the usual periods: 1 to 16, 100 and 3,600.
constexpr uint64_t kStepsFarAhead = 3'603'600;
// Each costs a process and a copy of the world. One for each player would all show the same.
constexpr size_t kMostCounters = 8;

// The reference room replays this in about half a minute.
constexpr uint64_t kLongestReplaySeconds = 20 * 60;
// For the one play from step 0. It costs about as much as all the others, and has its log in
// memory.
constexpr uint64_t kLongestSessionSeconds = 2 * 60 * 60;

using enum Ending::Kind;

// What the plays of both builds are made from.
struct Script {
  std::deque<StepRecord> records;  // From the step at which the plays start.
  uint64_t steps = 0;
};

struct Contenders {
  Contender original;
  Contender patched;
};

struct Result {
  Play play;  // Only if the patch fails it.
  Ending patched;
  Ending original;  // Only if it was needed.
};

// Each play brings its own log, and each lane reads the program for itself.
Contender contender_at(Step step, Snapshot start, const format::SessionInfo& session,
                       const PlayerOptions& player, const Trial& trial) {
  if (start.step < step || !start.world) {
    Replay replay(session, std::move(start), {step, step},
                  {.player = player.silent(), .watch = true, .verify = false});
    catch_up(replay, trial);
    start = replay.snapshot();
  }
  start.log_cursor = LogCursor(std::deque<StepRecord>(1));
  start.program = nullptr;
  return {std::move(start)};
}

// The actions of that client and kind.
size_t count_of(const Action& like, const Play& play) {
  size_t count = 0;
  for (const StepRecord& record : play.records) {
    count += std::ranges::count_if(unpack_actions(record.actions), [&](const Action& action) {
      return action.client == like.client && action.kind == like.kind;
    });
  }
  return count;
}

class Plays {
 public:
  // Those that open no room start from the builds' worlds of step `first`.
  Plays(Recording& recording, const Trial& trial, const PatchRun& run, Step failure, Step first)
      : session_(recording.session()),
        trial_(trial),
        player_(trial.player),
        usual_from_step_0_(trial.player.usual_readings),
        steps_(run.report.steps),
        failure_(failure),
        is_a_crash_(run.report.original.stop.has_value()),
        builds_{contender_at(first, run.start.value().original, session_, trial.player, trial),
                contender_at(first, run.start->patched, session_, run.patch_player, trial)} {
    const uint64_t second = session_.steps_per_second();
    const Step last = std::min(steps_.last, std::max(first, failure + kLeadSeconds * second));
    past_the_bug_ = std::max(last, (is_a_crash_ ? last : failure) + second);
    LogCursor log = run.start->original.log_cursor;
    for (Step step = steps_.first; step < first; ++step) {
      note_joins(log.at(step), earlier_joins_);
      log.forget_before(step);
    }
    window_ = {log.take({first, last}), last - first + kTailSeconds * second};
    player_.usual_readings = std::make_shared<Bytes>(usual_readings(window_.records, recording));
    window_.records = to_vary(std::move(window_.records));
    player_.allowed_imports = run.patch_player.allowed_imports;
    builds_.patched.side_globals =
        side_globals_of(*run.start->patched.program, run.report.started_afresh);
    const uint64_t fitting =
        std::max<uint64_t>(kMemoryForPlays / builds_.patched.start.world->view().size(), 1);
    lanes_.resize(std::min<uint64_t>({trial.jobs, kPlaysInRound, fitting}), builds_);
  }

  // Whether a play met the recorded inputs so many times, and a second more, before it ended.
  bool got_through(const Ending& ending, uint64_t laps) const {
    return ending.kind == kFinished ||
           (ending.kind == kCutShort && ending.step > past_the_bug_ + (laps - 1) * window_.steps);
  }

  void add_other_rooms(Recording& recording) {
    const Step end = std::min(steps_.last, Step(kNewRoomSeconds * session_.steps_per_second()));
    if (auto log = read_first_steps(recording, end))
      new_room_ = {to_vary(*std::move(log)), end.number()};
  }

  // Whether the session's log, which may be long, has what could be the game's own joins or leaves.
  bool learn_own_stays(Recording& recording) {
    if (std::ranges::all_of(window_.records,
                            [](const StepRecord& record) { return own_kinds_in(record).empty(); }))
      return false;
    StayFinder finder;
    try {
      const StepRange kept = recording.runnable_end_of({Step(0), steps_.last});
      LogCursor log(recording, recording.plan(kept));
      for (Step step = kept.first; step <= kept.last; ++step) {
        finder.note(log.at(step));
        log.forget_before(step);
        keep_going();
      }
    } catch (const Interrupted&) {
      throw;
    } catch (const Error& error) {
      if (error.cause() != Cause::kUnavailable && error.cause() != Cause::kDamaged) throw;
      return false;
    }
    own_stays_ = finder.found();
    return !own_stays_.join_kinds.empty() || !own_stays_.leave_kinds.empty();
  }

  // The game's own kinds that set the bug off: those of the failing step, and what looks like an
  // earlier leave, if the bug does not come without it.
  void learn_triggers() {
    const size_t index = failure_ - window_.records.front().step;
    if (index < window_.records.size()) trigger_kinds_ = own_kinds_in(window_.records[index]);
    if (index == 0) return;
    std::set<uint16_t> others;
    for (const uint16_t kind : guessed_leave_kinds(window_.records)) {
      if (!trigger_kinds_.contains(kind)) try_without({kind});
      if (!trigger_kinds_.contains(kind)) others.insert(kind);
    }
    if (others.size() > 1) try_without(others);  // Any one of several may be enough.
    for (const uint16_t kind : trigger_kinds_) doubtful_kinds_.erase(kind);
  }

  std::vector<Result> round(size_t begun, bool counts_escapes) {
    done_ = (steps_.count() - 1) * (begun % kFewestPlays) / kFewestPlays;
    return in_lanes(kPlaysInRound, [&](Contenders& lane, size_t index) {
      const Play play = nudged(begun + index);
      Result result = try_patch(lane, play, Excuse::kStopByThen);
      if (counts_escapes && result.patched.kind == kFinished && result.patched.last_tested)
        result.original = run(lane.original, play);
      return result;
    });
  }

  // The recorded inputs with steps after them, the same a little and much later, and the long
  // plays.
  std::vector<Result> last_round() {
    return in_lanes(1 + kLongPlays + kDelays.size() + 2, [&](Contenders& lane, size_t index) {
      const auto try_window = [&](std::deque<StepRecord> records, std::string where) {
        return try_patch(lane, {std::move(records), std::move(where)}, Excuse::kStopInThatStep);
      };
      if (index == 0)
        return try_window(delay(window_.records, window_.steps, 0), "when play goes on after them");
      if (--index < kLongPlays) return try_long_play(lane, index, {});
      index -= kLongPlays;
      if (index == kDelays.size()) return try_far_ahead(lane);
      if (index > kDelays.size()) return try_repeating_the_trigger(lane);
      return try_window(delay(window_.records, window_.steps, kDelays[index]),
                        "when they all come a moment later");
    });
  }

  // Those of the patch's new integers that count by one in the failing step are run out just before
  // it, and it is played again.
  Result try_with_counters_run_out(const std::vector<std::string>& new_state) {
    Contenders& lane = lanes_.front();
    Play play{.records = delay(window_.records, failure_ - window_.records.front().step, 0),
              .first_checked = failure_ - 1};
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
      if (shows_the_bug(ending) && ending.step == failure_) return {play, ending};
    }
    return {};
  }

  // In a long play. If so, it does run out in the end.
  bool never_turns_back(const Counter& counter) {
    std::optional<int64_t> last;
    bool has_turned = false;
    watch_patch(long_play(0), [&](const types::WorldView& world) {
      const std::optional<int64_t> now = counter.value_in(world);
      if (last && now && (counter.counts_down ? *now > *last : *now < *last)) has_turned = true;
      last = now;
    });
    return !has_turned;
  }

  Result repeat(const Play& play) { return try_patch(lanes_.front(), play, Excuse::kNone); }

  // On the recorded inputs. What the patch does before the window may undo its fix.
  Ending play_from_step_0(std::deque<StepRecord> records) const {
    Contender patched = builds_.patched;
    return run(patched, {std::move(records), "when it plays the session from step 0",
                         session_.seed(), steps_.first});
  }

  // If that play has read a file in another step than the room did.
  Ending play_from_step_0_with_usual_files(std::deque<StepRecord> records, Recording& recording) {
    usual_from_step_0_ = std::make_shared<Bytes>(usual_readings(records, recording));
    return play_from_step_0(std::move(records));
  }

  // Whether the original has met this bug, and not another.
  bool shows_the_bug(const Ending& ending) const {
    return ending.kind == kFailedCheck || (ending.kind == kStopped && is_a_crash_);
  }

 private:
  // What the original must do in a play, for the patch's stop to be put down to another bug. A play
  // that is one of many can be done without, so less will do there.
  enum class Excuse : uint8_t { kNone, kStopInThatStep, kStopByThen };

  std::deque<StepRecord> to_vary(std::deque<StepRecord> records) const {
    if (!server_wire::Config::is_a_servers(session_.config())) return records;
    return with_inputs_as_actions(std::move(records));
  }

  std::vector<Result> in_lanes(size_t count,
                               const std::function<Result(Contenders&, size_t)>& play_one) {
    std::vector<Result> results(count);
    std::atomic<size_t> next = 0;
    const auto work = [&](Contenders& lane) {
      for (size_t index = next++; index < count; index = next++) {
        results[index] = play_one(lane, index);
        if (results[index].patched.is_failure()) next = count;  // Earlier ones still finish.
      }
    };
    std::vector<std::future<void>> running;
    running.reserve(lanes_.size());
    for (Contenders& lane : lanes_)
      running.push_back(std::async(std::launch::async, work, std::ref(lane)));
    for (std::future<void>& lane : running) lane.get();
    return results;
  }

  void watch_patch(const Play& play, std::function<void(const types::WorldView&)> watch) {
    Contender patched = lanes_.front().patched;
    patched.watch = std::move(watch);
    run(patched, play);
  }

  Play long_play(size_t number, const Meanings& meanings = {}) const {
    return {nudge_in_laps(window_.records, earlier_joins_, kLaps * window_.steps, number, meanings),
            meanings.repeated_kinds.empty()
                ? "when play goes on for longer"
                : "when play goes on for longer and repeats the actions that set the bug off, even "
                  "one that may be a player's way to leave"};
  }

  // A leave may only have moved the dice. A failure in another step is taken for the same bug if
  // the patch gets past it.
  void try_without(const std::set<uint16_t>& leave_kinds) {
    Contenders& lane = lanes_.front();
    const auto comes_in = [&](const Play& play) {
      const Ending ending = run(lane.original, play);
      if (!shows_the_bug(ending)) return false;
      if (ending.step == failure_) return true;
      doubtful_kinds_.insert(leave_kinds.begin(), leave_kinds.end());
      const Ending patched = run(lane.patched, play);
      return patched.kind == kFinished || patched.step > ending.step;
    };
    const std::deque<StepRecord> records = without_leaves(window_.records, leave_kinds);
    if (!comes_in({delay(records, window_.steps, 0)}) &&
        !comes_in({nudge_in_laps(records, earlier_joins_, kLaps * window_.steps, 0)}))
      trigger_kinds_.insert(leave_kinds.begin(), leave_kinds.end());
  }

  // No room has a player join or leave twice running. If the patch fails just where the play may
  // first have done that, by a kind of the game's own, it is given one that does not. But the
  // original must fail at that repeat too, and the kind must not be one that sets the bug off: to
  // fail at its second use is just what half a fix does.
  Result try_long_play(Contenders& lane, size_t number, Meanings meanings) const {
    Result result = try_patch(lane, long_play(number, meanings), Excuse::kStopInThatStep);
    if (!result.patched.is_failure()) return result;
    OwnStays& taken = meanings.stays;
    taken.joins = own_stays_.joins;
    for (const Action& repeat :
         own_stays_.first_repeats_in(result.play.records, result.patched.step)) {
      if (taken.is_join(repeat.kind) || taken.is_leave(repeat.kind)) continue;
      const bool is_leave = own_stays_.is_leave(repeat.kind);
      if (trigger_kinds_.contains(repeat.kind) ||
          !(is_leave ? fails_on_second_leave(lane.original, repeat, result.patched.kind)
                     : fails_if_repeated(lane.original, repeat, kStopped, 1)))
        continue;
      if (is_leave) return try_with_comebacks(lane, number, std::move(meanings), {repeat}, result);
      taken.join_kinds.insert(repeat.kind);
      return try_long_play(lane, number, std::move(meanings));
    }
    return result;
  }

  // The player comes back for each lap, so that what its leaves use up still runs out.
  Result try_with_comebacks(Contenders& lane, size_t number, Meanings meanings,
                            const std::vector<Action>& leaves, const Result& without) const {
    meanings.stays.joins = own_stays_.joins;
    meanings.stays.join_kinds = own_stays_.join_kinds;
    for (const Action& leave : leaves) meanings.stays.leave_kinds.insert(leave.kind);
    // It cannot if its join is not known. The last lap may end before one play's leave.
    const Play play = long_play(number, meanings);
    for (const Action& leave : leaves) {
      if (count_of(leave, play) + 1 < count_of(leave, without.play)) return without;
    }
    Result with = try_long_play(lane, number, std::move(meanings));
    return got_through(with.patched, 2) ? with : without;
  }

  // A player who has left may linger, and a later repeat may come after the bug. So several are
  // tried.
  bool fails_on_second_leave(Contender& build, const Action& leave, Ending::Kind how) const {
    for (uint64_t steps_later = 1; steps_later < 2 * window_.steps; steps_later *= 2) {
      if (fails_if_repeated(build, leave, how, steps_later)) return true;
    }
    return false;
  }

  // In the step of the repeat, which is not that of the bug.
  bool fails_if_repeated(Contender& build, const Action& action, Ending::Kind how,
                         uint64_t steps_later) const {
    const Play play{stutter(window_.records, action, steps_later)};
    if (play.records.empty() || play.records.back().step == failure_) return false;
    const Ending ending = how == kStopped ? play_out(session_, player_, build, play, nullptr,
                                                     [this] { keep_going(); })
                                          : run(build, play);
    return ending.kind == how && ending.step == play.records.back().step;
  }

  Play nudged(size_t number) const {
    if (!new_room_ || number % kNewRoomInEvery != kNewRoomInEvery - 1)
      return {nudge(window_.records, window_.steps, number), "when the inputs are nudged"};
    return {nudge(new_room_->records, new_room_->steps, number), "in a room with another seed",
            session_.seed() + number};
  }

  Result try_patch(Contenders& lane, const Play& play, Excuse excuse) const {
    const Ending ending = run(lane.patched, play);
    const bool may_be_the_bug = is_a_crash_ && ending.step != play.records.front().step;
    if (ending.kind == kStopped && !may_be_the_bug && excuse != Excuse::kNone) {
      const Ending theirs =
          play_out(session_, player_, lane.original, play, nullptr, [this] { keep_going(); });
      if (theirs.kind == kStopped && (theirs.step == ending.step ||
                                      (excuse == Excuse::kStopByThen && theirs.step < ending.step)))
        return {};
    }
    return {ending.is_failure() ? play : Play(), ending};
  }

  // The other long plays leave out what may be a player's own way to leave, and the action that
  // sets the bug off may look like that. If it is one, no room could have this play. Nothing shows
  // that, so a failure stands.
  Result try_repeating_the_trigger(Contenders& lane) const {
    Result result;
    if (!trigger_kinds_.empty())
      result = try_long_play(lane, kLongPlays, {.repeated_kinds = trigger_kinds_});
    if (!result.patched.is_failure() && !doubtful_kinds_.empty())
      result = try_repeating_the_doubtful(lane);
    return result.patched.is_failure() ? result : Result();
  }

  // Such an action may be one of two ways to the bug, or a leave that only moved the dice. So the
  // patch must pass with it repeated, but its player may come back each time.
  Result try_repeating_the_doubtful(Contenders& lane) const {
    Meanings repeating{.repeated_kinds = trigger_kinds_};
    repeating.repeated_kinds.insert(doubtful_kinds_.begin(), doubtful_kinds_.end());
    Result result = try_long_play(lane, kLongPlays, repeating);
    if (!result.patched.is_failure()) return result;
    std::vector<Action> leaves;
    for (const StepRecord& record : window_.records | std::views::drop(1)) {
      std::ranges::copy_if(unpack_actions(record.actions), std::back_inserter(leaves),
                           [&](const Action& one) { return doubtful_kinds_.contains(one.kind); });
    }
    return try_with_comebacks(lane, kLongPlays, {.repeated_kinds = trigger_kinds_}, leaves, result);
  }

  // No room could leap so, and the world's timers all run out. So it counts only if both builds
  // fail in the very step in which the original did.
  Result try_far_ahead(Contenders& lane) const {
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
  bool is_for_a_skipped_step(Contender& patched) const {
    uint64_t passes = 0, fails = kStepsFarAhead;
    while (fails - passes > 1) {
      const uint64_t middle = std::midpoint(passes, fails);
      (fails_after_leap(patched, middle) ? fails : passes) = middle;
    }
    return fails_after_leap(patched, fails, 1) && !fails_after_leap(patched, passes, 1);
  }

  bool fails_after_leap(Contender& build, uint64_t steps, uint64_t steps_late = 0) const {
    const Ending ending = run(build, leaping(steps, steps_late));
    return shows_the_bug(ending) && ending.step == failure_ + steps + steps_late;
  }

  Play leaping(uint64_t steps, uint64_t steps_late) const {
    const std::deque<StepRecord>& recorded = window_.records;
    return {leap(delay(recorded, failure_ + steps_late - recorded.front().step, steps_late), steps,
                 session_.steps_per_second()),
            "when the room is much older"};
  }

  Ending run(Contender& build, const Play& play) const {
    PlayerOptions player = player_;
    if (play.seed == session_.seed()) player.usual_readings = usual_from_step_0_;
    return play_out(session_, player, build, play, trial_.check ? &*trial_.check : nullptr,
                    [this] { keep_going(); });
  }

  void keep_going() const {
    static std::mutex reporting;  // Two sets of plays may share a trial.
    const std::scoped_lock lock(reporting);
    if (trial_.progress) trial_.progress(steps_.first + done_.load(), steps_);
  }

  const format::SessionInfo session_;
  const Trial& trial_;
  PlayerOptions player_;
  std::shared_ptr<const Bytes> usual_from_step_0_;
  const StepRange steps_;
  const Step failure_;
  const bool is_a_crash_;
  Step past_the_bug_;
  Contenders builds_;
  Script window_;
  Joins earlier_joins_;
  std::set<uint16_t> trigger_kinds_;
  std::set<uint16_t> doubtful_kinds_;  // Without which the bug comes in another step.
  OwnStays own_stays_;                 // Empty until they are learnt.
  std::optional<Script> new_room_;     // If the session's start is kept.
  std::vector<Contenders> lanes_;
  std::atomic<uint64_t> done_ = 0;  // As a part of `steps_`.
};

// Whether, at the rate so far, the plays that are left could bring the escapes that are needed. The
// search goes on past those, since a patch may only make the bug much rarer.
bool is_worth_going_on(const OtherPlays& plays) {
  return plays.escaped_steps * 2 * kMostPlays >= kEscapesNeeded * plays.count &&
         plays.escapes < kEscapesSought;
}

OtherPlays play_rounds(Plays& plays, Step first, Search search) {
  OtherPlays found;
  std::set<Step> steps;
  while (found.begun < kMostPlays &&
         (found.count < kFewestPlays ||
          (search == Search::kForEscapesToo && is_worth_going_on(found)))) {
    const bool counts_escapes = search == Search::kForEscapesToo ||
                                (search == Search::kForRecurrenceToo && !found.bug_recurs());
    for (Result& result : plays.round(found.begun, counts_escapes)) {
      ++found.begun;
      const Ending& patched = result.patched;
      if (patched.is_failure()) {
        found.failure = {patched, std::move(result.play), first};
        return found;
      }
      if (patched.kind == kCutShort) ++found.cut_short, found.last_cut_short = patched;
      if (patched.kind != kFinished) continue;
      ++found.finished;
      if (patched.last_tested) ++found.count;
      if (!plays.shows_the_bug(result.original) || patched.last_tested < result.original.step)
        continue;
      ++found.escapes;
      steps.insert(result.original.step);
    }
    found.escaped_steps = steps.size();
  }
  return found;
}

void play_last_round(Recording& recording, Plays& plays, Step first, OtherPlays& found) {
  plays.learn_triggers();
  std::vector<Result> results = plays.last_round();
  if (std::ranges::any_of(results, &Ending::is_failure, &Result::patched) &&
      plays.learn_own_stays(recording))
    results = plays.last_round();
  if (const Ending& recorded = results.front().patched;
      recorded.kind == kCutShort && !plays.got_through(recorded, 1))
    found.cut_short_too_soon = recorded;
  found.cut_short_after =
      std::ranges::count(results, kCutShort, [](const Result& one) { return one.patched.kind; });
  found.count_after = std::ranges::count_if(std::span(results).subspan(1), [](const Result& one) {
    return one.patched.kind == kFinished && one.patched.steps_passed > 0;
  });
  const auto long_plays = std::span(results).subspan(1, kLongPlays);
  if (std::ranges::all_of(long_plays, [&](const Result& one) {
        return one.patched.kind == kCutShort && !plays.got_through(one.patched, 2);
      })) {
    found.cut_short_too_soon = long_plays.front().patched;
  }
  const auto failed = std::ranges::find_if(results, &Ending::is_failure, &Result::patched);
  if (failed != results.end()) found.failure = {failed->patched, std::move(failed->play), first};
}

bool is_early(Recording& recording, Step step) {
  return step <= Step(kLongestSessionSeconds * recording.session().steps_per_second());
}

}  // namespace

bool OtherPlays::are_enough() const { return finished >= kFewestPlays; }

bool OtherPlays::bug_recurs() const { return escaped_steps >= kEscapedStepsNeeded; }

bool OtherPlays::exclude_luck() const {
  return !failure && escapes >= kEscapesNeeded && bug_recurs();
}

bool can_replay_from_step_0(Recording& recording, Step last) {
  return last <= Step(kLongestReplaySeconds * recording.session().steps_per_second()) &&
         recording.reaches({Step(0), last});
}

OtherPlays play_in_other_ways(Recording& recording, const Trial& trial, const PatchRun& run,
                              Step failure, Search search,
                              const std::vector<std::string>& new_state) {
  const Report& report = run.report;
  const bool can_start_later = !run.start.value().has_side_memory;
  const Step lead = failure - kLeadSeconds * recording.session().steps_per_second();
  const Step first = can_start_later ? std::max(report.steps.first, lead) : report.steps.first;
  Plays plays(recording, trial, run, failure, first);
  if (search != Search::kForFailures) plays.add_other_rooms(recording);
  const bool tries_step_0 = report.untried && !trial.first_step_is_chosen &&
                            report.started_afresh.empty() && is_early(recording, report.steps.last);
  std::future<Ending> whole;
  if (auto log = tries_step_0 ? read_first_steps(recording, report.steps.last) : std::nullopt)
    whole = std::async(std::launch::async, &Plays::play_from_step_0, &plays, *std::move(log));
  OtherPlays found = play_rounds(plays, first, search);
  if (!found.failure) play_last_round(recording, plays, first, found);
  if (!found.failure && found.bug_recurs() && !new_state.empty() && failure > first) {
    Result result = plays.try_with_counters_run_out(new_state);
    if (result.patched.is_failure() && plays.never_turns_back(result.play.run_out.front()))
      found.failure = {result.patched, std::move(result.play), first};
  }
  Ending ending = whole.valid() ? whole.get() : Ending();
  const auto misses_the_bug = [&] { return ending.kind == kCutShort && ending.step <= failure; };
  if (!found.failure && misses_the_bug()) {
    if (auto log = read_first_steps(recording, report.steps.last))
      ending = plays.play_from_step_0_with_usual_files(*std::move(log), recording);
    if (misses_the_bug()) found.cut_short_from_step_0 = ending;
  }
  if (ending.is_failure() || (ending.kind == kFinished && ending.last_tested))
    found.passes_from_step_0 = !ending.is_failure();
  if (ending.is_failure() && !found.failure) found.failure = {ending};
  return found;
}

bool fails_again(Recording& recording, const Trial& trial, const PatchRun& run,
                 const FailedPlay& failed) {
  if (failed.play.records.empty()) return false;
  if (failed.play.seed) return true;
  Plays plays(recording, trial, run, failed.first, failed.first);
  return plays.repeat(failed.play).patched.is_failure();
}

}  // namespace tickrec::rerun
