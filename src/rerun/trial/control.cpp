#include "rerun/trial/control.hpp"

#include "game/elf/displacement.hpp"
#include "rerun/trial/set_up.hpp"
#include "state/compare/relocation.hpp"
#include "state/hand_over/hand_over.hpp"

namespace tickrec::rerun {
namespace {

// One for the patch, and two for the builds of its control.
constexpr unsigned kCoresForEarlyControl = 3;

bool is_like_the_patch(const std::vector<types::Difference>& fields, const Report& report) {
  if (!report.first_difference) return false;
  return std::ranges::find_first_of(fields, report.first_difference->fields, {},
                                    &types::Difference::path,
                                    &types::Difference::path) != fields.end();
}

std::optional<Doubt> doubt_of(const std::optional<Departure>& departure,
                              bool rebuilds_values = false) {
  if (!departure || departure->may_be_timing) return std::nullopt;
  return Doubt{
      fmt::format(
          "the game depends on where its code lies{}. With no patch, but moved to "
          "other addresses, the original {}.",
          rebuilds_values
              ? ", or on where values of a changed type lie, or on what dead ones left behind"
              : "",
          departure->what),
      "Use an index or a name in place of an address that is hashed, sorted or kept as an "
      "offset, or leave the value out with --ignore."};
}

}  // namespace

ControlRun::ControlRun(const Replay& original, Step start, const types::Program& patched,
                       std::span<const uint32_t> pointing_pages, uint64_t growth,
                       const Trial& trial)
    : session_(original.session()),
      trial_(trial),
      start_(original.snapshot(start)),
      options_{.player = trial.player.silent(),
               .watch = true,
               .wait_at_first_step = true,
               .worlds_may_lag = true,
               .control = Control()},
      cleared_(start) {
  for (const auto& [name, moves] : types::changed_structs(original.program(), patched)) {
    moves ? options_.control->add_moved_types(name)
          : options_.control->add_types_rebuilt_in_place(name);
  }
  options_.control->set_growth(growth);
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
  if (departure && departure->only_the_original_stops) {
    return Doubt{fmt::format(
        "the failure depends on how the world's memory lies, which a hand-over changes. With no "
        "patch, but handed over in the same way, the original {}.",
        departure->what)};
  }
  return doubt_of(departure, options_.control->moved_types_size() > 0 ||
                                 options_.control->types_rebuilt_in_place_size() > 0);
}

std::optional<Departure> ControlRun::try_with(const Bytes& library, Step last) const {
  Replay original(session_, start_, last, options_, &library);
  return first_departure(original, library, trial_.ignored_paths);
}

ControlFromStep0::ControlFromStep0(Recording& recording, const Replay& original, const Trial& trial)
    : recording_(recording),
      session_(recording.session()),
      original_(original.library()),
      room_met_obstacle_(original.room_met_obstacle()),
      trial_(trial),
      last_needed_(trial.steps.last) {
  const Step last = trial.steps.last;
  if (trial.jobs < kCoresForEarlyControl || !can_replay_from_step_0(recording, last)) return;
  if (auto log = read_first_steps(recording, last)) {
    early_ = std::async(std::launch::async, &ControlFromStep0::first_attempt, this,
                        LogCursor(*std::move(log)), last);
  }
}

std::optional<Doubt> ControlFromStep0::doubt_about(const Report& report, Step last) {
  last_needed_ = last;
  const auto log_cursor = [&] { return LogCursor(recording_, recording_.plan({Step(0), last})); };
  try {
    std::optional<Attempt> first = take_early_attempt(last);
    if (!first) first = first_attempt(log_cursor(), last);
    if (!first->is_parted || !first->departure ||
        is_like_the_patch(first->departure->fields, report))
      return doubt_of(first->departure);
    return doubt_of(try_with(elf::displace(elf::File(original_)), log_cursor(), last));
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    return cannot_open_a_room(error);
  }
}

// If it has gone past `last`, it agreed as far as that, whatever came after.
std::optional<ControlFromStep0::Attempt> ControlFromStep0::take_early_attempt(Step last) {
  if (!early_.valid()) return std::nullopt;
  early_.wait();
  return last_played_ > last ? Attempt() : early_.get();
}

ControlFromStep0::Attempt ControlFromStep0::first_attempt(LogCursor log_cursor, Step last) {
  const types::Program program(original_);
  const std::vector<elf::Run> runs =
      types::Relocation(program, types::Program(*trial_.patched)).parted_data();
  const Bytes moved =
      runs.empty() ? elf::displace(program.file()) : elf::displace(program.file(), runs);
  return {!runs.empty(), try_with(moved, std::move(log_cursor), last)};
}

std::optional<Departure> ControlFromStep0::try_with(const Bytes& moved, LogCursor log_cursor,
                                                    Step last) {
  Replay replay(
      session_,
      NewRoom{session_.seed(), original_, std::move(log_cursor), nullptr, room_met_obstacle_}, last,
      {.player = trial_.player.silent(), .watch = true}, &moved);
  if (replay.record().hash && *replay.record().hash != StateHash{replay.answer().hash()})
    fail(Cause::kRefused, "it makes another world");
  return first_departure(replay, moved, trial_.ignored_paths, [this](Step step) {
    if (step > last_needed_.load()) return false;
    last_played_ = step;
    return true;
  });
}

}  // namespace tickrec::rerun
