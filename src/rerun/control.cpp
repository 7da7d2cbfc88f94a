#include "rerun/control.hpp"

#include "elf/displacement.hpp"
#include "rerun/side_by_side.hpp"
#include "schema/hand_over.hpp"

namespace tickrec::rerun {
namespace {

std::optional<Stop> advance(Replay& replay) {
  try {
    replay.advance();
    return std::nullopt;
  } catch (const Stopped& stopped) {
    return stopped.stop();
  }
}

}  // namespace

ControlRun::ControlRun(const Replay& original, Step start, const schema::Program& patched,
                       const PlayerOptions& player)
    : session_(original.session()),
      start_(original.snapshot(start)),
      options_{.player = player, .watch = true, .wait_at_first_step = true, .control = Control()},
      cleared_(start) {
  options_.player.show_output = false;
  for (const std::string& name : schema::Pairing(original.program(), patched).changed_structs()) {
    options_.control->add_moved_types(name);
  }
}

std::optional<std::string> ControlRun::doubt_by(Step last) {
  if (last <= std::exchange(cleared_, std::max(cleared_, last))) return std::nullopt;
  std::optional<std::string> difference;
  try {
    difference = first_difference(last);
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    difference = fmt::format("cannot take the world over ({})", error.what());
  }
  if (!difference) return std::nullopt;
  return fmt::format(
      "With no patch, but moved to other addresses, the original code {}. The world may keep an "
      "address as an offset, a hash or a table's key, so the patched world {}",
      *difference, schema::kDoubt);
}

std::optional<std::string> ControlRun::first_difference(Step last) const {
  const Bytes library = elf::displace(elf::File(start_.library));
  Replay original(session_, start_, last, options_, &library);
  Replay moved(original, library);
  moved.go_on();
  moved.take_over(original);
  for (SideBySide both(original, moved);;) {
    if (const auto values = both.compare().values; !values.empty()) {
      return fmt::format("has {} as {} and not {} in step {}", values[0].path, values[0].patched,
                         values[0].original, original.step());
    }
    if (original.at_end()) return std::nullopt;
    const std::optional<Stop> theirs = advance(moved);
    if (original.advance_like(theirs ? nullptr : &moved)) continue;
    const std::optional<Stop> ours = advance(original);
    if (ours && theirs) return std::nullopt;
    if (ours) return fmt::format("finishes step {}", ours->step);
    if (theirs) return theirs->how;
  }
}

}  // namespace tickrec::rerun
