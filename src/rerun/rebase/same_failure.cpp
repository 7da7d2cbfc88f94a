#include "rerun/rebase/same_failure.hpp"

#include "rerun/trial/marked_failure.hpp"
#include "rerun/trial/runner.hpp"

namespace tickrec::rerun {
namespace {

std::vector<StepRange> failures_from(const Snapshot& world, const PlayerOptions& player,
                                     const Occasion& occasion) {
  Runner build(occasion.trial);
  build.replay.emplace(occasion.recording.session(), world, occasion.trial.steps,
                       ReplayOptions{.player = player.silent(), .watch = true, .verify = false});
  StepSet steps;
  for (uint64_t failures = 0; build.replay; build.advance()) {
    build.look();
    if (const uint64_t now = build.check->result().failures; now > std::exchange(failures, now))
      steps.add({build.replay->step(), build.replay->step()});
    if (build.replay->at_end()) break;
  }
  return {steps.ranges().begin(), steps.ranges().end()};
}

}  // namespace

std::optional<Step> missing_marked_failure(const Snapshot& recorded, const Snapshot& world,
                                           const Occasion& occasion) {
  const std::vector<StepRange> failures = failures_from(recorded, occasion.trial.player, occasion);
  const size_t place = failures.empty() ? 0 : marked_failure(occasion.recording, failures);
  if (place == 0) return std::nullopt;
  // A tuning may move it, but not so far that it could as well be one of its neighbours.
  const Step marked = failures[place].first;
  uint64_t gap = marked - failures[place - 1].first;
  if (place + 1 < failures.size()) gap = std::min(gap, failures[place + 1].first - marked);
  const bool has_it = std::ranges::any_of(
      failures_from(world, occasion.patch_player, occasion), [&](StepRange one) {
        return (one.first <= marked && marked <= one.last) ||
               2 * (std::max(one.first, marked) - std::min(one.first, marked)) < gap;
      });
  return has_it ? std::nullopt : std::optional(marked);
}

}  // namespace tickrec::rerun
