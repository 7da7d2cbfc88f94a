#include "rerun/patch/luck.hpp"

#include <atomic>
#include <future>
#include <set>

#include "base/limits.hpp"
#include "rerun/patch/nudges.hpp"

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

// What the plays of both builds are made from.
struct Script {
  std::deque<StepRecord> records;  // From the step at which the plays start.
  uint64_t steps = 0;
};

struct Build {
  Bytes library;
  std::shared_ptr<WorldFile> world;  // At the first step of the nudged plays.
};

struct Result {
  std::optional<Step> failure;
  std::string how;
  // The last step in which it was put to the test. Neither is set if the play says nothing.
  std::optional<Step> passed_until;
  // It wanted what the live room did not read, and so ended before the step of the bug.
  bool is_cut_short = false;
};

struct Results {
  Result original;
  Result patched;
};

Build copy_of(const Replay& replay) {
  const BytesView world = replay.world().world();
  const auto file = std::make_shared<WorldFile>();
  file->clear(world.size());
  file->write(0, world);
  return {replay.library(), file};
}

// A play ends where it wants a file that the live room did not read in that step.
bool advances(Replay& replay) {
  try {
    replay.advance();
    return true;
  } catch (const Unrecorded&) {
    return false;
  }
}

class Plays {
 public:
  Plays(Recording& recording, const Trial& trial, const Report& report, Step failure, Search search)
      : session_(recording.session()),
        trial_(trial),
        failure_(failure),
        is_a_crash_(report.original.stop.has_value()),
        search_(search) {
    const uint64_t second = session_.steps_per_second();
    const Step first = std::max(report.steps.first, failure - kLeadSeconds * second);
    const Step last = std::min(report.steps.last, failure + kLeadSeconds * second);
    Replay original(recording, {report.steps.first, last},
                    {.player = trial.player.silent(), .watch = true}, &*trial.patched);
    original.catch_up();
    Replay patched(original, *trial.patched);
    patched.take_over(original);
    while (original.step() < first) {
      note_joins(original.record(), earlier_joins_);
      original.advance(), patched.advance();
    }
    original_ = copy_of(original);
    patched_ = copy_of(patched);
    window_ = {LogCursor(original.log_cursor()).take({first, last}),
               last - first + kTailSeconds * second};

    const Step end = std::min(report.steps.last, Step(kNewRoomSeconds * second));
    const bool opens_rooms = search != Search::kForFailures;
    if (auto log = opens_rooms ? read_first_steps(recording, end) : std::nullopt)
      new_room_ = {*std::move(log), end.number()};
    const uint64_t fitting = std::max<uint64_t>(kMemoryForPlays / patched_.world->view().size(), 1);
    lanes_.resize(std::min<uint64_t>({trial.jobs, kPlaysInRound, fitting}));
  }

  std::vector<Results> round(const OtherPlays& so_far) {
    const bool counts_escapes = search_ == Search::kForEscapesToo ||
                                (search_ == Search::kForRecurrenceToo && !so_far.bug_recurs());
    return in_lanes(kPlaysInRound, [&](Lane& lane, size_t index) {
      return play_both(lane, so_far.begun() + index, counts_escapes);
    });
  }

  // How the patch fails in the long plays, if it does.
  std::optional<std::string> find_late_failure() {
    const auto play_long = [&](Lane& lane, size_t number) {
      auto records = nudge_in_laps(window_.records, earlier_joins_, kLaps * window_.steps, number);
      return Results{.patched = play_window(patched_, lane.patched, std::move(records),
                                            "when play goes on for longer")};
    };
    for (const Results& play : in_lanes(kLongPlays, play_long))
      if (play.patched.failure) return play.patched.how;
    return std::nullopt;
  }

  // On the recorded inputs. What the patch does before the window may undo its fix.
  Result play_from_step_0(std::deque<StepRecord> records, StepRange checked) const {
    const auto open = [&] {
      return Replay(session_, {session_.seed(), patched_.library, LogCursor(std::move(records))},
                    checked.last, options(), nullptr);
    };
    return play_out(open, checked.first, "when it plays the session from step 0");
  }

 private:
  using SharedProgram = std::shared_ptr<const types::Program>;
  // A Program is for one thread, and slow to read.
  struct Lane {
    SharedProgram original;
    SharedProgram patched;
  };

  std::vector<Results> in_lanes(size_t count,
                                const std::function<Results(Lane&, size_t)>& play_one) {
    std::vector<Results> results(count);
    std::atomic<size_t> next = 0;
    const auto work = [&](Lane& lane) {
      for (size_t index = next++; index < count; index = next++) {
        results[index] = play_one(lane, index);
        if (results[index].patched.failure) next = count;  // Earlier ones still finish.
      }
    };
    std::vector<std::future<void>> running;
    for (Lane& lane : lanes_)
      running.push_back(std::async(std::launch::async, work, std::ref(lane)));
    for (std::future<void>& lane : running) lane.get();
    return results;
  }

  Results play_both(Lane& lane, size_t number, bool counts_escapes) const {
    Results results{.patched = play(patched_, lane.patched, number)};
    if (counts_escapes && results.patched.passed_until)
      results.original = play(original_, lane.original, number);
    return results;
  }

  Result play(const Build& build, SharedProgram& program, size_t number) const {
    if (!new_room_ || number % kNewRoomInEvery != kNewRoomInEvery - 1) {
      return play_window(build, program, nudge(window_.records, window_.steps, number),
                         "when the inputs are nudged");
    }
    const auto open = [&] {
      LogCursor log_cursor(nudge(new_room_->records, new_room_->steps, number));
      return Replay(
          session_,
          {session_.seed() + number, build.library, std::move(log_cursor), read(build, program)},
          Step(new_room_->steps), options(), nullptr);
    };
    return play_out(open, Step(0), "in a room with another seed");
  }

  Result play_window(const Build& build, SharedProgram& program, std::deque<StepRecord> records,
                     std::string_view where) const {
    const StepRange steps{records.front().step, records.back().step};
    const auto open = [&] {
      Snapshot start{.step = steps.first,
                     .world = {build.world},
                     .library = build.library,
                     .log_cursor = LogCursor(std::move(records)),
                     .program = read(build, program)};
      return Replay(session_, std::move(start), steps.last, options(), nullptr);
    };
    return play_out(open, steps.first, where);
  }

  const SharedProgram& read(const Build& build, SharedProgram& program) const {
    if (!program && trial_.check) program = std::make_shared<types::Program>(build.library);
    return program;
  }

  ReplayOptions options() const {
    return {.player = trial_.player.silent(), .watch = trial_.check.has_value(), .verify = false};
  }

  Result play_out(const std::function<Replay()>& open, Step first_checked,
                  std::string_view where) const {
    try {
      Replay replay = open();
      while (replay.step() < first_checked) replay.advance();
      return check_to_the_end(replay, where);
    } catch (const Stopped& stopped) {
      if (!is_a_crash_) return {};
      return {stopped.stop().step, fmt::format("{} {}", stopped.stop().how, where)};
    } catch (const Unrecorded&) {
      return {.is_cut_short = true};
    } catch (const Error& error) {
      // The game may refuse another seed, and a check may read what only the recording has.
      const bool is_this_plays = error.cause() == Cause::kRefused ||
                                 error.cause() == Cause::kInvalid ||
                                 error.cause() == Cause::kDamaged;
      if (!is_this_plays) throw;
      return {};
    }
  }

  Result check_to_the_end(Replay& replay, std::string_view where) const {
    std::optional<Check> check;
    if (trial_.check) check.emplace(*trial_.check);
    for (;;) {
      if (check) check->look_at(replay.sight());
      if (check && check->result().first_failure) {
        return {replay.step(), fmt::format("fails the check in step {} {} ({})", replay.step(),
                                           where, check->result().message)};
      }
      if (!replay.at_end() && advances(replay)) continue;
      if (!replay.at_end() && replay.step() < failure_) return {.is_cut_short = true};
      if (!check) return {.passed_until = replay.step()};
      if (check->result().exercised == 0) return {};
      return {.passed_until = check->result().last_exercised};
    }
  }

  const format::SessionInfo session_;
  const Trial& trial_;
  const Step failure_;
  const bool is_a_crash_;
  const Search search_;
  Build original_;
  Build patched_;
  Script window_;
  Joins earlier_joins_;
  std::optional<Script> new_room_;  // If the session's start is kept.
  std::vector<Lane> lanes_;
};

// Whether, at the rate so far, the plays that are left could bring the escapes that are needed. The
// search goes on past those, since a patch may only make the bug much rarer.
bool is_worth_going_on(const OtherPlays& plays) {
  return plays.escaped_steps * 2 * kMostPlays >= kEscapesNeeded * plays.count &&
         plays.escapes < kEscapesSought;
}

OtherPlays play_rounds(Plays& plays, const Trial& trial, const Report& report, Search search) {
  OtherPlays found;
  std::set<Step> steps;
  while (found.begun() < kMostPlays &&
         (!found.are_enough() || (search == Search::kForEscapesToo && is_worth_going_on(found)))) {
    const uint64_t done =
        (report.steps.count() - 1) * (found.begun() % kFewestPlays) / kFewestPlays;
    if (trial.progress) trial.progress(report.steps.first + done, report.steps);
    for (const Results& play : plays.round(found)) {
      ++(play.patched.is_cut_short ? found.cut_short : found.count);
      if (play.patched.failure) {
        found.patch_failure = play.patched.how;
        return found;
      }
      if (!play.original.failure || play.patched.passed_until < play.original.failure) continue;
      ++found.escapes;
      steps.insert(*play.original.failure);
    }
    found.escaped_steps = steps.size();
  }
  return found;
}

}  // namespace

bool OtherPlays::are_enough() const { return count >= kFewestPlays; }

bool OtherPlays::bug_recurs() const { return escaped_steps >= kEscapedStepsNeeded; }

bool OtherPlays::exclude_luck() const {
  return !patch_failure && escapes >= kEscapesNeeded && bug_recurs();
}

OtherPlays play_in_other_ways(Recording& recording, const Trial& trial, const Report& report,
                              Step failure, Search search) {
  Plays plays(recording, trial, report, failure, search);
  const bool tries_step_0 = report.untried && !trial.first_step_is_chosen && !trial.player.afresh &&
                            can_replay_from_step_0(recording, report.steps.last);
  std::future<Result> whole;
  if (auto log = tries_step_0 ? read_first_steps(recording, report.steps.last) : std::nullopt)
    whole = std::async(std::launch::async, &Plays::play_from_step_0, &plays, *std::move(log),
                       report.steps);
  OtherPlays found = play_rounds(plays, trial, report, search);
  if (!found.patch_failure) found.patch_failure = plays.find_late_failure();
  const Result result = whole.valid() ? whole.get() : Result();
  if (result.failure) found.patch_failure = result.how;
  if (result.failure || result.passed_until) found.passes_from_step_0 = !result.failure;
  return found;
}

}  // namespace tickrec::rerun
