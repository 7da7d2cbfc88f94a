#include "rerun/patch/control.hpp"

#include "game/compare/relocation.hpp"
#include "game/elf/displacement.hpp"
#include "game/hand_over/hand_over.hpp"
#include "rerun/patch/set_up.hpp"

namespace tickrec::rerun {
namespace {

bool is_like_the_patch(const std::vector<types::Difference>& fields, const Report& report) {
  if (!report.first_difference) return false;
  return std::ranges::find_first_of(fields, report.first_difference->fields, {},
                                    &types::Difference::path,
                                    &types::Difference::path) != fields.end();
}

std::optional<Doubt> doubt_of(const std::optional<Departure>& departure) {
  if (!departure) return std::nullopt;
  return Doubt{fmt::format("the game depends on where its code lies. With no patch, but moved to "
                           "other addresses, the original {}.",
                           departure->what),
               "Use an index or a name in place of an address that is hashed, sorted or kept as an "
               "offset, or leave the value out with --ignore."};
}

}  // namespace

ControlRun::ControlRun(const Replay& original, Step start, const types::Program& patched,
                       std::span<const uint32_t> pointing_pages, const Trial& trial)
    : session_(original.session()),
      trial_(trial),
      start_(original.snapshot(start)),
      options_{.player = trial.player.silent(),
               .watch = true,
               .wait_at_first_step = true,
               .worlds_may_lag = true,
               .control = Control()},
      cleared_(start) {
  for (const std::string& name : types::moved_structs(original.program(), patched)) {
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

std::optional<Doubt> ControlRun::doubt_about(const Report& report, Step last) {
  if (last <= std::exchange(cleared_, std::max(cleared_, last))) return std::nullopt;
  const std::optional<Departure> parted = parted_ ? try_with(*parted_, last) : std::nullopt;
  if (parted_ && !parted) return std::nullopt;
  parted_.reset();
  std::optional<Departure> departure = try_with(elf::displace(elf::File(start_.library)), last);
  if (!departure && parted && is_like_the_patch(parted->fields, report)) departure = parted;
  return doubt_of(departure);
}

std::optional<Departure> ControlRun::try_with(const Bytes& library, Step last) const {
  Replay original(session_, start_, last, options_, &library);
  return first_departure(original, library, trial_.ignored_paths);
}

std::optional<Doubt> control_from_step_0(Recording& recording, const Bytes& original,
                                         const Report& report, Step last, const Trial& trial) {
  const auto try_with = [&](const Bytes& moved) {
    NewRoom room{recording.session().seed(), original,
                 Tape(recording, recording.plan({Step(0), last}))};
    Replay replay(recording.session(), std::move(room), last,
                  {.player = trial.player.silent(), .watch = true}, &moved);
    if (replay.record().hash && *replay.record().hash != StateHash{replay.answer().hash()})
      fail(Cause::kRefused, "it makes another world");
    return first_departure(replay, moved, trial.ignored_paths);
  };
  const types::Program program(original);
  const std::vector<elf::Run> runs =
      types::Relocation(program, types::Program(*trial.patched)).parted_data();
  try {
    const std::optional<Departure> parted =
        runs.empty() ? std::nullopt : try_with(elf::displace(program.file(), runs));
    if (!runs.empty() && (!parted || is_like_the_patch(parted->fields, report)))
      return doubt_of(parted);
    return doubt_of(try_with(elf::displace(program.file())));
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    return cannot_open_a_room(error);
  }
}

}  // namespace tickrec::rerun
