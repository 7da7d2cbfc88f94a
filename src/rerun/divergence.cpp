#include "rerun/divergence.hpp"

#include "base/log.hpp"
#include "rerun/replay.hpp"

namespace tickrec::rerun {
namespace {

constexpr uint64_t kStepsToLookAhead = 4000;

void find_exact_step(Recording& recording, const PlayerOptions& player, Report& report) {
  Stop& stop = *report.original.stop;
  if (stop.step > report.steps.first) return;
  try {
    Replay replay(recording, {report.checkpoint_step, stop.step}, {.player = player});
    while (!replay.at_end()) replay.advance();
  } catch (const Stopped& earlier) {
    if (earlier.stop().kind == Stop::Kind::kDiverged) stop = earlier.stop();
  }
}

std::optional<Step> next_checkpoint(Recording& recording, Step from) {
  std::optional<Step> next;
  for (const format::Piece& piece : recording.pieces_around({from, from + kStepsToLookAhead})) {
    if (piece.kind() != format::Piece::BASE && piece.kind() != format::Piece::SHORTCUT) continue;
    const Step step(piece.steps().first());
    if (step >= from && (!next || step < *next)) next = step;
  }
  return next;
}

void compare_with_live(Recording& recording, const PlayerOptions& player, Report& report) {
  const std::optional<Step> step = next_checkpoint(recording, report.original.stop->step);
  if (!step) return;
  const ReplayOptions options{
      .player = player, .watch = true, .verify = false, .debug_info = format::DebugInfo::kWith};
  Replay again(recording, {report.original.stop->step - 1, *step}, options);
  while (!again.at_end()) again.advance();
  const Replay live(recording, {*step, *step}, options);
  auto fields = types::locate_differences(live.world(), again.world());
  if (live.step() != *step || fields.empty()) return;
  const bool more = fields.size() == types::Differences::kMostListed;
  report.from_live = {*step, std::move(fields), more};
}

}  // namespace

void explain_divergence(Recording& recording, const PlayerOptions& player, Report& report) {
  try {
    despite_interruptions([&] {
      find_exact_step(recording, player, report);
      compare_with_live(recording, player, report);
    });
  } catch (const Error& error) {
    log::debug("divergence not explained", "error", error.what());
  }
}

}  // namespace tickrec::rerun
