#include "rerun/patch/control.hpp"

#include "game/elf/displacement.hpp"
#include "game/types/hand_over.hpp"
#include "game/types/relocation.hpp"
#include "rerun/patch/side_by_side.hpp"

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

bool is_like_the_patch(const std::vector<types::Difference>& fields, const Report& report) {
  if (!report.first_difference) return false;
  return std::ranges::find_first_of(fields, report.first_difference->fields, {},
                                    &types::Difference::path,
                                    &types::Difference::path) != fields.end();
}

}  // namespace

ControlRun::ControlRun(const Replay& original, Step start, const types::Program& patched,
                       std::span<const uint32_t> pointing_pages, const PlayerOptions& player)
    : session_(original.session()),
      start_(original.snapshot(start)),
      options_{.player = player, .watch = true, .wait_at_first_step = true, .control = Control()},
      cleared_(start) {
  options_.player.show_output = false;
  for (const std::string& name : types::Pairing(original.program(), patched).changed_structs()) {
    options_.control->add_moved_types(name);
  }
  for (const uint32_t page : pointing_pages) options_.control->add_pointing_pages(page);
  const std::vector<bool>& written = original.player().world().written_pages();
  for (uint32_t page = 0; page < written.size(); ++page) {
    if (written[page]) options_.control->add_pointing_pages(page);
  }
  const std::vector<elf::Run> runs = types::Relocation(original.program(), patched).parted_data();
  if (!runs.empty()) parted_ = elf::displace(original.program().file(), runs);
}

void ControlRun::vouch_for(Report& report, Step last) {
  if (last <= std::exchange(cleared_, std::max(cleared_, last))) return;
  const std::optional<Departure> parted = parted_ ? try_with(*parted_, last) : std::nullopt;
  if (parted_ && !parted) return;
  std::optional<Departure> departure = try_with(elf::displace(elf::File(start_.library)), last);
  if (!departure && parted && is_like_the_patch(parted->fields, report)) departure = parted;
  if (departure) {
    report.hand_over_notes.push_back(fmt::format(
        "With no patch, but moved to other addresses, the original code {}. The world may keep an "
        "address as an offset, a hash or a table's key, so the patched world {}",
        departure->what, types::kDoubt));
  } else if (parted) {
    parted_.reset();
    report.not_compared.push_back(fmt::format(
        "offsets between constants or globals, if the world keeps any (the patch moves them apart, "
        "and with that done the original code {})",
        parted->what));
  }
}

std::optional<ControlRun::Departure> ControlRun::try_with(const Bytes& library, Step last) const {
  try {
    return first_departure(library, last);
  } catch (const Stopped& stopped) {
    return Departure{stopped.stop().how};
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    return Departure{fmt::format("cannot take the world over ({})", error.what())};
  }
}

std::optional<ControlRun::Departure> ControlRun::first_departure(const Bytes& library,
                                                                 Step last) const {
  Replay original(session_, start_, last, options_, &library);
  Replay moved(original, library);
  moved.go_on();
  moved.take_over(original);
  for (SideBySide both(original, moved);;) {
    if (const auto values = both.compare().values; !values.empty()) {
      return Departure{fmt::format("has {} as {} and not {} in step {}", values[0].path,
                                   values[0].patched, values[0].original, original.step()),
                       values};
    }
    if (original.at_end()) return std::nullopt;
    const std::optional<Stop> theirs = advance(moved);
    if (original.advance_like(theirs ? nullptr : &moved)) continue;
    const std::optional<Stop> ours = advance(original);
    if (ours && theirs) return std::nullopt;
    if (ours) return Departure{fmt::format("finishes step {}", ours->step)};
    if (theirs) return Departure{theirs->how};
  }
}

}  // namespace tickrec::rerun
