#include "rerun/patch/departure.hpp"

#include "base/text.hpp"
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

std::optional<Departure> departure_in(const types::Differences& found, Step step) {
  if (!found.values.empty()) {
    const types::Difference& first = found.values.front();
    return Departure{fmt::format("has {} as {} and not {} in step {}", first.path, first.patched,
                                 first.original, step),
                     found.values};
  }
  if (!found.unsettled) return std::nullopt;
  return Departure{fmt::format("may differ in step {}, since {}", step, *found.unsettled)};
}

}  // namespace

std::optional<Departure> first_departure(Replay& original, const Bytes& other,
                                         const std::vector<std::string>& ignored_paths) {
  Replay second(original, other);
  second.go_on();
  try {
    second.take_over(original);
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    return Departure{fmt::format("cannot start ({})", printable(error.what()))};
  }
  for (SideBySide both(original, second, ignored_paths);;) {
    if (auto departure = departure_in(both.compare(), original.step())) return departure;
    if (original.at_end()) return std::nullopt;
    const std::optional<Stop> theirs = advance(second);
    if (original.advance_like(theirs ? nullptr : &second)) continue;
    const std::optional<Stop> ours = advance(original);
    if (ours && theirs) return std::nullopt;
    if (ours) return Departure{fmt::format("finishes step {}", ours->step)};
    if (theirs) return Departure{theirs->how};
  }
}

}  // namespace tickrec::rerun
