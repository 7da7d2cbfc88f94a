#include "rerun/trial/departure.hpp"

#include "base/text.hpp"

namespace tickrec::rerun {
namespace {

std::optional<Stop> advance(Replay& replay) {
  try {
    replay.advance();
    return std::nullopt;
  } catch (const Stopped& stopped) {
    return stopped.stop();
  } catch (const Unrecorded& unrecorded) {
    return Stop{Stop::Kind::kCrashed, replay.step() + 1, unrecorded.what_it_does()};
  }
}

// It was running too while the other build was waited for, and so has had twice the time.
bool is_as_slow(const Replay& finished, const Stop& other) {
  return other.kind == Stop::Kind::kHung &&
         2 * std::chrono::milliseconds(finished.answer().step_ms()) >
             finished.player().options().step_timeout;
}

std::optional<Departure> departure_in(const types::Differences& found, Step step) {
  if (!found.values.empty()) {
    const types::Difference& first = found.values.front();
    return Departure{fmt::format("has {} as {} and not {} in step {}", first.path, first.patched,
                                 first.original, step),
                     found.values};
  }
  if (!found.unsettled) return std::nullopt;
  return Departure{.what = fmt::format("may differ in step {}, since {}", step, *found.unsettled),
                   .is_unsettled = true,
                   .spoils_hand_over = found.remedy == types::Differences::Remedy::kKeepStruct};
}

}  // namespace

std::optional<Departure> first_departure(Replay& original, const Bytes& other,
                                         const std::vector<std::string>& ignored_paths,
                                         const MayPlay& may_play, std::set<std::string>* guesses,
                                         std::optional<Departure>* in_settings) {
  Replay second(original, other);
  second.go_on();
  try {
    const types::HandOver::Outcome outcome = second.take_over(original);
    if (guesses != nullptr) *guesses = outcome.guesses;
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    return Departure{fmt::format("cannot start ({})", printable(error.what()))};
  }
  SideBySide both(original, second, ignored_paths);
  if (auto departure = departure_in(both.compare(), original.step())) return departure;
  std::optional<Departure> departure = next_departure(original, second, both, may_play);
  if (!departure && in_settings != nullptr) *in_settings = departure_in_settings(original, both);
  return departure;
}

std::optional<Departure> departure_in_settings(const Replay& original, SideBySide& both) {
  if (!original.at_end()) return std::nullopt;
  return departure_in({.unsettled = both.unlike_setting()}, original.step());
}

std::optional<Departure> next_departure(Replay& original, Replay& other, SideBySide& both,
                                        const MayPlay& may_play) {
  while (!original.at_end() && (!may_play || may_play(original.step() + 1))) {
    const std::optional<Stop> theirs = advance(other);
    if (!original.advance_like(theirs ? nullptr : &other)) {
      const std::optional<Stop> ours = advance(original);
      if (ours && theirs) break;
      if (ours)
        return Departure{.what = fmt::format("finishes step {}", ours->step),
                         .only_the_original_stops = true};
      if (theirs)
        return Departure{.what = theirs->how, .may_be_timing = is_as_slow(original, *theirs)};
    }
    if (auto departure = departure_in(both.compare(), original.step())) return departure;
  }
  return std::nullopt;
}

}  // namespace tickrec::rerun
