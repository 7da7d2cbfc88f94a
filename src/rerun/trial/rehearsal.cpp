#include "rerun/trial/rehearsal.hpp"

#include "base/readings.hpp"
#include "base/text.hpp"
#include "rerun/trial/departure.hpp"
#include "state/compare/guessed_globals.hpp"
#include "state/hand_over/births.hpp"
#include "state/hand_over/untyped_memory.hpp"

namespace tickrec::rerun {
namespace {

// Long enough for players to join and for most of what they make to be made.
constexpr uint64_t kRehearsedSeconds = 60;

ReplayOptions options_for(const Trial& trial) {
  return {
      .player = trial.player.silent(), .watch = true, .wait_at_first_step = true, .verify = false};
}

Bytes joins_of_those_present(const std::deque<StepRecord>& steps) {
  Bytes joins;
  std::set<uint32_t> seen{0};
  for (const StepRecord& step : steps) {
    for (const Action& action : unpack_actions(step.actions)) {
      if (seen.insert(action.client).second && action.kind != TICKREC_ACTION_JOIN)
        append_action(joins, {.kind = TICKREC_ACTION_JOIN, .client = action.client});
    }
  }
  return joins;
}

// From step 0, if that is kept. A long one is fetched as it is played.
std::optional<LogCursor> whole_log(Recording& recording, const Trial& trial, Step last,
                                   bool may_be_long) {
  if (can_replay_from_step_0(recording, last)) {
    auto steps = read_first_steps(recording, last);
    return steps ? std::optional(LogCursor(*std::move(steps))) : std::nullopt;
  }
  if (!may_be_long || !recording.reaches({Step(0), last})) return std::nullopt;
  if (trial.announce) {
    trial.announce(
        fmt::format("Playing the session from step 0, to test the values that new fields were "
                    "given. With --from {} "
                    "they are tested in a room's first minute instead.",
                    trial.steps.first));
  }
  return LogCursor(recording, recording.plan({Step(0), last}));
}

// As a clause after "the patch". Nothing unless the guess is of which global is which.
std::optional<std::string> doubt_about_global(std::string_view guess) {
  if (!guess.starts_with(types::kGuessedGlobal)) return std::nullopt;
  return fmt::format("changes code that uses {}, whose name does not show which variable it is",
                     guess);
}

// A new room has not saved all that an old one does.
std::optional<Doubt> doubt_about_untested(const std::set<std::string>& guesses,
                                          const std::set<std::string>& tested) {
  for (const std::string& place : guesses) {
    if (place == types::kNewSavedState)
      return Doubt{"the patch changes its save callback, and may misread what the original saved."};
    if (tested.contains(place)) continue;
    if (const auto doubt = doubt_about_global(place))
      return Doubt{fmt::format("the patch {}.", *doubt)};
    return Doubt{fmt::format(
        "the patch changes types, and nothing shows in what shape {} holds them, if it does.",
        place)};
  }
  return std::nullopt;
}

}  // namespace

std::deque<StepRecord> steps_to_rehearse(Recording& recording, Step last) {
  const uint64_t count = kRehearsedSeconds * recording.session().steps_per_second();
  if (auto first = read_first_steps(recording, std::min(last, Step(count))))
    return *std::move(first);
  const StepRange kept = recording.runnable_end_of({last - count, last});
  const std::deque<StepRecord> late = LogCursor(recording, recording.plan(kept)).take(kept);
  std::deque<StepRecord> steps{{.step = Step(0), .readings = recording.set_up_readings()},
                               {.step = Step(1),
                                .actions = joins_of_those_present(late),
                                .readings = clock_after(recording.set_up_readings(), 1)}};
  for (const StepRecord& step : late)
    steps.push_back(
        {.step = Step(steps.size()), .actions = step.actions, .readings = step.readings});
  return steps;
}

types::FirstValues learn_first_values(const Replay& original, const Replay& patched,
                                      std::deque<StepRecord> steps, std::set<std::string> wanted,
                                      const PlayerOptions& player) {
  types::Births births(original.program(), patched.program(), std::move(wanted));
  const Step last = steps.back().step;
  try {
    Replay room(original.session(),
                NewRoom{original.session().seed(), patched.library(), LogCursor(std::move(steps)),
                        patched.shared_program()},
                last, {.player = player.silent(), .watch = true, .verify = false}, nullptr);
    births.look(room.world().world());
    while (!room.at_end() && !births.has_seen_enough()) {
      room.advance();
      births.look(room.world().world());
    }
  } catch (const Stopped&) {
    return births.first_values();  // What it made until then still counts.
  } catch (const Unrecorded&) {
    return births.first_values();
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
  }
  return births.first_values();
}

std::optional<Doubt> rehearse_hand_over(Recording& recording, const Snapshot& handed_over,
                                        const Trial& trial, const std::set<std::string>& guesses,
                                        std::optional<Step> departs) {
  const format::SessionInfo session = recording.session();
  const bool has_guessed_values = std::ranges::any_of(
      handed_over.first_values, [](const auto& first) { return first.second.may_vary; });
  std::optional<LogCursor> log;
  if (departs && !trial.first_step_is_chosen)
    log = whole_log(recording, trial, *departs, has_guessed_values);
  const bool plays_all = log.has_value();
  Step end = departs.value_or(Step(0));
  if (!plays_all) {
    std::deque<StepRecord> steps = steps_to_rehearse(recording, trial.steps.last);
    end = steps.back().step;
    log.emplace(std::move(steps));
  }
  const ReplayOptions options = options_for(trial);
  const auto open_room = [&](Step last) {
    NewRoom room{session.seed(), handed_over.library, *log, handed_over.program,
                 handed_over.room_met_obstacle};
    return std::make_unique<Replay>(session, std::move(room), last, options, &*trial.patched);
  };
  const std::unique_ptr<Replay> whole = open_room(end);
  Step reached(0);
  const std::optional<Departure> own =
      first_departure(*whole, *trial.patched, trial.ignored_paths, [&](Step step) {
        reached = step;
        if (plays_all && trial.progress) trial.progress(step, {Step(0), *departs});
        return true;
      });
  std::optional<std::string> of_global;
  for (const std::string& guess : guesses) {
    if (!of_global) of_global = doubt_about_global(guess);
  }
  const bool is_guessed =
      !guesses.empty() || !handed_over.first_values.empty() || (own && own->spoils_hand_over);
  if (!is_guessed && own && (own->is_unsettled || own->may_be_timing || reached == Step(0)))
    return std::nullopt;
  if (own && own->is_unsettled) {
    return Doubt{fmt::format("the patch {}, and in a new room it {}.",
                             of_global.value_or("changes types"), own->what)};
  }
  if (plays_all && reached > handed_over.step) {
    if (reached == departs && (own || !whole->at_end())) return std::nullopt;
    return Doubt{
        fmt::format("the patch first changes step {} if it takes the world over, but not in a "
                    "world of its own.",
                    *departs)};
  }
  const Step agreed = whole->step() - 1;
  const Step middle(agreed.number() / 2);
  if (middle == Step(0)) return doubt_about_untested(guesses, {});

  const std::unique_ptr<Replay> first_half = open_room(middle);
  first_departure(*first_half, *trial.patched, trial.ignored_paths);
  Snapshot start = first_half->snapshot(middle);
  start.first_values = handed_over.first_values;
  Replay second_half(session, std::move(start), agreed, options, &*trial.patched);
  std::set<std::string> tested;
  bool has_played = false;
  const std::optional<Departure> departure = first_departure(
      second_half, *trial.patched, trial.ignored_paths, [&](Step) { return has_played = true; },
      &tested);
  if (!departure) return doubt_about_untested(guesses, tested);
  if (!is_guessed) {
    if (!has_played || departure->is_unsettled || departure->may_be_timing) return std::nullopt;
    return Doubt{fmt::format(
        "the patch needs a world of its own. In a new room it plays as the original does, but if "
        "it takes that room over it {}.",
        departure->what)};
  }
  return Doubt{fmt::format(
      "the patch {}. In a new room it plays as the original does, but if it takes that room over "
      "it "
      "{}.",
      handed_over.first_values.empty()
          ? of_global.value_or("changes types that the world may hold unseen")
          : "needs what its new fields would have held by now",
      departure->what)};
}

}  // namespace tickrec::rerun
