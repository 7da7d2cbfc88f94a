#include "rerun/trial/set_up.hpp"

#include "base/readings.hpp"
#include "base/text.hpp"
#include "rerun/trial/assets.hpp"
#include "rerun/trial/rebuilt_statics.hpp"
#include "rerun/trial/rehearsal.hpp"
#include "rerun/trial/reload_control.hpp"
#include "sdk/capture/threads.hpp"
#include "state/hand_over/settings.hpp"

namespace tickrec::rerun {
namespace {

// A room's first second is always tried, as set-up. It costs the reference room 60 ms.
constexpr uint64_t kSetUpSteps = 30;
// One of these is on the other side of any likely threshold than zero is.
constexpr std::array<int64_t, 3> kOtherMadeUpNumbers{1 << 30, -(1 << 30), 1};

// The original is mimicked where it can be, and its steps need not be the live room's.
ReplayOptions options_for(const Trial& trial) {
  return {
      .player = trial.player.silent(), .watch = true, .wait_at_first_step = true, .verify = false};
}

Doubt doubt_of(std::string_view change) { return {fmt::format("the patch changes {}.", change)}; }

std::optional<std::string> first_of(const types::Differences& found) {
  if (!found.values.empty()) {
    const types::Difference& first = found.values.front();
    return fmt::format("{} is {} and not {}", first.path, first.patched, first.original);
  }
  if (!found.redefined.empty()) return found.redefined.front() + " differs";
  return found.unsettled;
}

// A hand-over has all of the patch's set-up if it makes the original's new world into the patch's.
std::optional<std::string> left_out_by_hand_over(const Replay& original, const Replay& patched,
                                                 const format::SessionInfo& session,
                                                 const Snapshot& handed_over, const Trial& trial) {
  Snapshot created = original.snapshot(Step(0));
  created.first_values = handed_over.first_values;
  created.written_constants = handed_over.written_constants;
  Replay start(session, std::move(created), Step(0),
               {.player = trial.player.silent(),
                .watch = true,
                .wait_at_first_step = true,
                .hands_over_step_0 = true},
               &patched.library());
  Replay handed(start, patched.library());
  try {
    const types::HandOver::Outcome outcome = handed.take_over(start);
    if (!outcome.doubts.empty()) return outcome.doubts.front();
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    return printable(error.what());
  }
  return first_of(
      types::Comparison(handed.world(), patched.world(), trial.ignored_paths).compare());
}

// A script keeps its constants where it keeps its state, and running it again may reset both. Only
// what differs in just that way between the two builds' new rooms is the patch's doing.
std::optional<Doubt> doubt_about_reload(const types::Redefinitions& reloaded,
                                        const types::Redefinitions& in_new_rooms) {
  for (const auto& [print, path] : reloaded) {
    if (in_new_rooms.contains(print)) continue;
    return Doubt{fmt::format("reloading the script changes {}, which is the game's state.", path),
                 "Let the script keep what it has, as in `state = state or {}`, and seed its dice "
                 "only once."};
  }
  return std::nullopt;
}

// For a departure that a world of the patch's own would have to show too. With `afresh` the user
// has asked for another past than that world has.
bool blames_the_patch(Recording& recording, const Report& report, const Trial& trial) {
  if (trial.player.afresh) return false;
  // A proof plays such a world itself, if it can.
  if (trial.prove && report.original.first_failure() && !report.patched->stop)
    return trial.first_step_is_chosen || !can_replay_from_step_0(recording, trial.steps.last);
  return !report.original.stop || report.original.stop->step > report.first_departure();
}

// For a session whose first steps are gone. Nobody joins.
std::deque<StepRecord> idle_steps(Recording& recording, Step last) {
  std::deque<StepRecord> idle;
  idle.push_back({.step = Step(0), .readings = recording.set_up_readings()});
  const Bytes clock = clock_after(idle.front().readings, 0);
  const int64_t step_us = 1'000'000 / std::max(recording.session().steps_per_second(), 1U);
  for (Step step(1); step <= last; ++step)
    idle.push_back({.step = step, .readings = clock_after(clock, step_us * std::ssize(idle))});
  return idle;
}

}  // namespace

Doubt cannot_open_a_room(const Error& error) {
  return {fmt::format("the recorded build does not open its room again from the seed ({}), so a "
                      "change to set-up cannot be tried.",
                      printable(error.what())),
          "Let it read nothing but its config and assets. `tickrec doctor` finds what else it "
          "reads."};
}

Stop stop_at_step_0(const Error& error) {
  return {Stop::Kind::kCrashed, Step(0),
          fmt::format("cannot open a room ({})", printable(error.what()))};
}

SetUpTest::SetUpTest(Recording& recording, const Replay& original, const Trial& trial)
    : recording_(recording),
      session_(recording.session()),
      trial_(trial),
      handed_over_(original.snapshot(original.step())) {
  const Step last = std::min(handed_over_.step, Step(kSetUpSteps));
  auto logged = read_first_steps(recording, last);
  has_first_steps_ = logged.has_value();
  // One core gains nothing by starting now, and may learn that it need not play those steps.
  const auto when = capture::usable_processors() > 1 ? std::launch::async : std::launch::deferred;
  new_rooms_ =
      std::async(when, &SetUpTest::open_new_rooms, this,
                 LogCursor(logged ? *std::move(logged) : idle_steps(recording, last)), last);
}

SetUpTest::NewRooms SetUpTest::open_new_rooms(LogCursor log_cursor, Step last) const {
  if (!needs_first_steps_) last = Step(0);
  std::optional<Replay> original, patched;
  try {
    original.emplace(session_,
                     NewRoom{session_.seed(), handed_over_.library, std::move(log_cursor), nullptr,
                             handed_over_.room_met_obstacle},
                     last, options_for(trial_), &*trial_.patched);
    patched.emplace(*original, *trial_.patched).go_on();
    patched->take_over(*original);
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    if (!original) return {.doubt = cannot_open_a_room(error)};
    return {.stop = stop_at_step_0(error)};
  }

  NewRooms rooms;
  for (const elf::Symbol& global : original->program().globals()) {
    if (types::is_guard(global) && types::is_as_linked(original->world(), global))
      rooms.unbuilt_statics.push_back(global.address);
  }
  for (const ChangedAsset& asset : changed_assets(original->program(), patched->program())) {
    if (!asset.is_new) rooms.edited_assets.push_back(asset.name);
  }
  SideBySide both(*original, *patched, trial_.ignored_paths);
  const types::Differences found = both.compare();
  rooms.redefinitions = both.redefined_constants();
  std::optional<std::string> change = first_of(found);
  const bool may_be_applied =
      change ? found.values.empty()
             : !both.not_compared().empty() ||
                   !changed_assets(original->program(), patched->program()).empty();
  if (may_be_applied) {
    change = left_out_by_hand_over(*original, *patched, session_, handed_over_, trial_);
  }
  // A world that is handed over keeps its heap. A larger one matters only if the patch runs out.
  if (!patched->program().definition().grows) {
    const auto heap_bytes = [](const Replay& room) {
      return room.world().header().heap_end - room.world().header().heap_begin;
    };
    const bool grew = original->program().definition().grows;
    rooms.has_larger_heap = heap_bytes(*patched) > heap_bytes(*original);
    if (!change && (grew || heap_bytes(*patched) < heap_bytes(*original)))
      change = "it gives its heap a lower limit";
  }
  if (change) {
    rooms.doubt = doubt_of("how a room is set up: " + *change);
  } else {
    rooms.departure = next_departure(*original, *patched, both);
    if (!rooms.departure && trial_.only_compares())
      rooms.departure = departure_in_settings(*original, both);
  }
  return rooms;
}

void SetUpTest::vouch_for(Report& report, const std::set<std::string>& guesses,
                          const types::Redefinitions& reloaded) {
  if (report.verdict() == Verdict::kDiverged) return;
  needs_first_steps_ = !report.doubt && !report.first_departure();
  const NewRooms rooms = new_rooms_.get();
  if (rooms.stop) {
    report.steps.first = Step(0);
    report.from_step_0 = "the patched build cannot open a room.";
    report.patched = Side{rooms.stop};
    report.first_difference.reset();
    report.cut_short.reset();
    report.doubt.reset();
    report.untried.reset();
    return;
  }
  if (!report.doubt) report.doubt = rooms.doubt;
  if (!report.doubt) report.doubt = doubt_about_reload(reloaded, rooms.redefinitions);
  if (!report.doubt && rooms.has_larger_heap && report.patched && report.patched->stop)
    report.doubt = doubt_of("the size of its heap, which the recorded world keeps");
  const std::optional<Step> departs = report.first_departure();
  if (!report.doubt && departs && !rooms.edited_assets.empty()) {
    const bool relies_on_all = trial_.check || trial_.shown || report.original.stop;
    report.doubt =
        try_reload_alone(session_, handed_over_, relies_on_all ? report.steps.last : *departs,
                         rooms.edited_assets, trial_);
  }
  if (report.doubt) return;

  const Step agreed = departs ? *departs - 1 : report.steps.last;
  if (const auto departure = departure_with_statics_rebuilt(rooms.unbuilt_statics, agreed)) {
    report.doubt =
        doubt_of("a static's initialiser: with statics built again, it " + departure->what);
  } else if (const auto path = static_changed_after_departure(rooms, report)) {
    report.doubt = doubt_of(fmt::format(
        "a static's initialiser, or what it keeps there: {} is built otherwise", *path));
  } else if (const auto earlier = departs ? std::nullopt : try_earlier_steps(rooms, report)) {
    report.doubt = doubt_of(fmt::format("nothing in {}, but it does change the room's start: it {}",
                                        report.steps, earlier->what));
  } else if (departs ? !guesses.empty() || !handed_over_.first_values.empty() ||
                           blames_the_patch(recording_, report, trial_)
                     : !guesses.empty() && report.untried) {
    report.doubt = rehearse_hand_over(recording_, handed_over_, trial_, guesses, departs);
  }
}

void SetUpTest::test_made_up_fields(Report& report, const std::set<std::string>& fields) const {
  if (fields.empty() || report.doubt || report.verdict() == Verdict::kDiverged ||
      report.steps.first == Step(0))
    return;
  const auto outcome_with = [&](int64_t number) {
    ReplayOptions options = options_for(trial_);
    options.made_up_number = number;
    Replay original(session_, handed_over_, report.first_departure().value_or(report.steps.last),
                    options, &*trial_.patched);
    return first_departure(original, *trial_.patched, trial_.ignored_paths)
        .value_or(Departure())
        .what;
  };
  const std::string with_zeros = outcome_with(0);
  if (std::ranges::all_of(kOtherMadeUpNumbers,
                          [&](int64_t number) { return outcome_with(number) == with_zeros; }))
    return;
  report.doubt = {
      fmt::format("{} is new, and the patch reads it in a value that died before step {}, of which "
                  "nothing says "
                  "what it would hold.",
                  fmt::join(fields, " or "), handed_over_.step)};
}

// The statics that were built between step 0 and the hand-over are built again, by both builds,
// which had agreed as far as `last`. One that is not reached by then has no effect by then.
std::optional<Departure> SetUpTest::departure_with_statics_rebuilt(
    const std::vector<uint64_t>& guards, Step last) const {
  const auto test = [&](const std::vector<uint64_t>& some,
                        bool& ends_early) -> std::optional<Departure> {
    std::optional<Snapshot> start = with_statics_unbuilt(handed_over_, some);
    if (!start || last <= start->step) return std::nullopt;
    Replay original(session_, *std::move(start), last, options_for(trial_), &*trial_.patched);
    auto departure = first_departure(original, *trial_.patched, trial_.ignored_paths);
    ends_early = original.step() + 1 < last;  // The room may have crashed in the last.
    return departure;
  };
  bool ends_early = false;
  if (auto departure = test(guards, ends_early); departure || !ends_early) return departure;
  return test_apart(guards, test);
}

// Only if the steps from then on are relied on.
std::optional<std::string> SetUpTest::static_changed_after_departure(const NewRooms& rooms,
                                                                     const Report& report) const {
  const bool is_tested = trial_.prove && (trial_.check || report.original.stop);
  if (!report.first_departure() || !(is_tested || trial_.shown)) return std::nullopt;
  return static_that_the_patch_builds_otherwise(session_, handed_over_, rooms.unbuilt_statics,
                                                report.steps.last, trial_);
}

// For a change such as the health of a monster of which none is spawned in the window. The window
// is played too, since a file that only the patch writes shows no sooner than
// the step that reads it. Leaves in the report the steps that are still untried.
std::optional<Departure> SetUpTest::try_earlier_steps(const NewRooms& rooms, Report& report) const {
  if (rooms.departure) return rooms.departure;
  const Step first = handed_over_.step;
  const auto note_agreement = [&](Step last) {
    report.untried = last < first ? std::optional(StepRange{last + 1, first}) : std::nullopt;
  };
  if (has_first_steps_) note_agreement(Step(kSetUpSteps));
  if (*trial_.patched == handed_over_.library) {
    note_agreement(first);
    return std::nullopt;
  }
  if (trial_.first_step_is_chosen || !can_replay_from_step_0(recording_, trial_.steps.last))
    return std::nullopt;
  const Step last = trial_.steps.last;
  auto log = read_first_steps(recording_, last);
  if (!log) return std::nullopt;
  NewRoom room{session_.seed(), handed_over_.library, LogCursor(*std::move(log)),
               handed_over_.program, handed_over_.room_met_obstacle};
  Replay original(session_, std::move(room), last, options_for(trial_), &*trial_.patched);
  const auto tell_progress = [&](Step step) {
    if (trial_.progress) trial_.progress(step, {Step(0), last});
    return true;
  };
  std::optional<Departure> in_settings;
  auto departure = first_departure(original, *trial_.patched, trial_.ignored_paths, tell_progress,
                                   nullptr, trial_.only_compares() ? &in_settings : nullptr);
  note_agreement(original.step());  // Both builds may have been too slow for a step.
  return departure ? departure : in_settings;
}

}  // namespace tickrec::rerun
