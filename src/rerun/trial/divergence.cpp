#include "rerun/trial/divergence.hpp"

#include "base/log.hpp"
#include "base/text.hpp"
#include "rerun/replay/escaped_pointers.hpp"
#include "rerun/replay/replay.hpp"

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

// A room cannot refuse a game for any of these, since most that have them re-run.
std::vector<std::string> suspects_in(const types::WorldView& world) {
  constexpr size_t kMostGlobals = 4;
  std::vector<std::string> suspects = escaped_pointers(world, std::nullopt).certain;
  const elf::File& file = world.program().file();
  const elf::Section* const outside = file.section(".tickrec.outside");
  const size_t most = suspects.size() + kMostGlobals;
  for (const elf::Symbol& symbol : file.symbols()) {
    if (outside != nullptr && symbol.address - outside->address < outside->data.size() &&
        !elf::is_runtimes(symbol) && suspects.size() < most)
      suspects.push_back(fmt::format("{} is TICKREC_OUTSIDE, and not restored",
                                     printable(elf::demangle(symbol.name))));
  }
  if (file.symbol_named("tickrec_parallel_for") != nullptr)
    suspects.emplace_back("one job may write what another uses");
  return suspects;
}

void name_suspects(Recording& recording, const PlayerOptions& player, Report& report) {
  const Step step = report.original.stop->step;
  Replay again(recording, {step - 1, step}, {.player = player, .watch = true, .verify = false});
  try {
    for (again.catch_up(); !again.at_end(); again.advance())
      report.suspects = suspects_in(again.world());
    report.suspects = suspects_in(again.world());
  } catch (const Stopped&) {  // NOLINT(bugprone-empty-catch): the step before it has to do.
  }
}

}  // namespace

void explain_divergence(Recording& recording, const PlayerOptions& player, Report& report) {
  try {
    despite_interruptions([&] {
      find_exact_step(recording, player, report);
      name_suspects(recording, player, report);
      compare_with_live(recording, player, report);
    });
  } catch (const Error& error) {
    log::debug("divergence not explained", "error", error.what());
  }
}

}  // namespace tickrec::rerun
