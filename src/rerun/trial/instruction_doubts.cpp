#include "rerun/trial/instruction_doubts.hpp"

#include "base/readings.hpp"
#include "game/runtime/instructions.hpp"
#include "rerun/trial/patched_pair.hpp"

namespace tickrec::rerun {
namespace {

using enum Doubt::Kind;

// Both builds play again, as far as `last`, with results that `vary` has changed.
Report play_with(const std::function<void(PlayerOptions&)>& vary, const Occasion& occasion,
                 PatchedStart start, Step last) {
  Trial trial{.steps = {start.patched.step, last},
              .ignored_paths = occasion.trial.ignored_paths,
              .player = occasion.trial.player.silent(),
              .progress = occasion.trial.progress};
  PlayerOptions patch_player = occasion.patch_player.silent();
  vary(trial.player);
  vary(patch_player);
  if (!start.patched.world) {  // The original's set-up is to have those results too.
    start.original.world = nullptr;
    start.original.seed = start.patched.seed;
  }
  return play_pair(occasion.recording, trial, start, patch_player);
}

std::optional<Doubt> doubt_inventions(const Occasion& occasion, const PatchedStart& start,
                                      Step last) {
  const Report other = play_with([](PlayerOptions& player) { player.invents_other_results = true; },
                                 occasion, start, last);
  if (!other.first_departure()) return std::nullopt;
  return Doubt{kProcessorReading,
               fmt::format("the patch runs an instruction such as rdtsc or rdrand where the live "
                           "room did not, and depends on its result. With another one it differs "
                           "in step {}.",
                           *other.first_departure()),
               "Use clock_gettime, or the game's own random numbers."};
}

// Leaves in the report only the values that differ if the processor's time stands still.
std::optional<Doubt> doubt_order(const Occasion& occasion, const PatchedStart& start,
                                 Report& report) {
  StepDifference& first = *report.first_difference;
  const Report still = play_with([&](PlayerOptions& player) { player.still_step = first.step; },
                                 occasion, start, first.step);
  if (!still.first_departure()) {
    return Doubt{
        kProcessorReading,
        fmt::format("in step {} the patch reads the processor's time otherwise than the live room "
                    "did, and the world depends on such readings. If that time stands "
                    "still, the step does not differ.",
                    first.step),
        "Call the profiler in an OutsideWorld scope, or leave those values out with --ignore."};
  }
  if (!still.first_difference || first.more_fields) return std::nullopt;
  const auto is_shifted = [&](const types::Difference& field) {
    return std::ranges::count(still.first_difference->fields, field.path,
                              &types::Difference::path) == 0;
  };
  if (!std::ranges::all_of(first.fields, is_shifted)) std::erase_if(first.fields, is_shifted);
  return std::nullopt;
}

// A patch that an older tickrec has built reads the processor itself.
std::optional<Doubt> doubt_older_sdk(const Occasion& occasion, Step departure) {
  if (!occasion.has_older_patch() ||
      occasion.recorded.program->file().section(ingame::kPlacesSection) == nullptr)
    return std::nullopt;
  Doubt doubt{kProcessorReading,
              "an older tickrec built the patch, so it cannot be given what rdtsc and the "
              "like gave the live room.",
              "Build it with the tickrec that built the original."};
  if (departure == Step(0)) return doubt;
  PlayerOptions player = occasion.trial.player.silent();
  player.still_step = departure;
  try {
    Replay original(occasion.recording, {departure - 1, departure}, {.player = player});
    while (!original.at_end()) original.advance();
    return std::nullopt;
  } catch (const Stopped&) {
    return doubt;
  }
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

void InstructionDoubts::vouch_for(const Occasion& occasion, const PatchedStart& start,
                                  Report& report) const {
  if (report.verdict() == Verdict::kDiverged) return;
  const std::optional<Step> departure = report.first_departure();
  if (departure) report.doubt = doubt_older_sdk(occasion, *departure);
  if (!report.doubt && first_invention_ && first_invention_ != departure)
    report.doubt =
        doubt_inventions(occasion, start, departure ? *departure - 1 : report.steps.last);
  if (!report.doubt && report.first_difference && last_stray_ == report.first_difference->step &&
      !(report.original.stop && report.original.stop->step == last_stray_))
    report.doubt = doubt_order(occasion, start, report);
}

}  // namespace tickrec::rerun
