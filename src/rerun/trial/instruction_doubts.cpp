#include "rerun/trial/instruction_doubts.hpp"

#include "base/readings.hpp"
#include "game/runtime/instructions.hpp"
#include "rerun/trial/departure.hpp"

namespace tickrec::rerun {
namespace {

// Of the patch from the original, which no longer has to be like the live room.
std::optional<Departure> departure_with(const PlayerOptions& player, Recording& recording,
                                        const Trial& trial, Step last) {
  const ReplayOptions options{.player = player, .watch = true, .verify = false};
  const StepRange steps{trial.steps.first, last};
  std::optional<Replay> original(std::in_place, recording, steps, options, &*trial.patched);
  if (steps.first == Step(0)) {  // Its set-up is to have those results too.
    NewRoom room{recording.session().seed(), original->library(),
                 LogCursor(recording, recording.plan(steps)), nullptr,
                 original->room_met_obstacle()};
    original.emplace(recording.session(), std::move(room), last, options, &*trial.patched);
  }
  original->catch_up();
  return first_departure(*original, *trial.patched, trial.ignored_paths);
}

std::optional<Doubt> doubt_inventions(Recording& recording, const Trial& trial, Step last) {
  PlayerOptions player = trial.player.silent();
  player.invents_other_results = true;
  const std::optional<Departure> departure = departure_with(player, recording, trial, last);
  if (!departure) return std::nullopt;
  return Doubt{fmt::format("the patch runs an instruction such as rdtsc or rdrand where the live "
                           "room did not, and depends on its result. With another one it {}.",
                           departure->what),
               "Use clock_gettime, or the game's own random numbers."};
}

std::optional<Doubt> doubt_order(Recording& recording, const Trial& trial, Report& report) {
  auto& [step, fields, more] = *report.first_difference;
  PlayerOptions player = trial.player.silent();
  player.still_step = step;
  const std::optional<Departure> departure = departure_with(player, recording, trial, step);
  if (!departure) {
    return Doubt{
        fmt::format("in step {} the patch reads the processor's time otherwise than the live room "
                    "did, and the world depends on such readings. If that time stands "
                    "still, the step does not differ.",
                    step),
        "Call the profiler in an OutsideWorld scope, or leave those values out with --ignore."};
  }
  if (!departure->fields.empty()) {
    const auto is_shifted = [&](const types::Difference& field) {
      return std::ranges::count(departure->fields, field.path, &types::Difference::path) == 0;
    };
    if (!more && !std::ranges::all_of(fields, is_shifted)) std::erase_if(fields, is_shifted);
  }
  return std::nullopt;
}

}  // namespace

void InstructionDoubts::note(const Replay& patched) {
  for (const Reading& reading : unpack_readings(patched.answer().readings())) {
    if (reading.path != ingame::kReportSubject) continue;
    last_stray_ = patched.step();
    if ((reading.number & ingame::kInvented) != 0 && !first_invention_)
      first_invention_ = patched.step();
  }
}

void InstructionDoubts::vouch_for(Recording& recording, const Trial& trial, Report& report) const {
  if (!last_stray_ || report.verdict() == Verdict::kDiverged) return;
  const std::optional<Step> departure = report.first_departure();
  if (first_invention_ && first_invention_ != departure)
    report.doubt =
        doubt_inventions(recording, trial, departure ? *departure - 1 : report.steps.last);
  if (!report.doubt && report.first_difference && last_stray_ == report.first_difference->step &&
      !(report.original.stop && report.original.stop->step == last_stray_))
    report.doubt = doubt_order(recording, trial, report);
}

}  // namespace tickrec::rerun
