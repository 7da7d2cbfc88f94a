#include "rerun/trial/marked_failure.hpp"

#include "rerun/trial/plain_run.hpp"

namespace tickrec::rerun {

std::vector<StepRange> failures_of_original(Recording& recording, const Trial& trial,
                                            StageTimes& stage_times) {
  std::map<uint64_t, Step> steps;  // By how many failures there were after each.
  run_plain(recording,
            {.steps = trial.steps,
             .check = trial.check,
             .player = trial.player.silent(),
             .progress = trial.progress,
             .on_checked =
                 [&](const StepRecord& record, Check& check) {
                   const uint64_t failures = check.result().failures;
                   steps.erase(steps.upper_bound(failures), steps.end());  // They were taken back.
                   if (failures > 0) steps.try_emplace(failures, record.step);
                 }},
            stage_times);
  StepSet failing;
  for (const auto& [failures, step] : steps) failing.add({step, step});
  return {failing.ranges().begin(), failing.ranges().end()};
}

size_t marked_failure(const Recording& recording, const std::vector<StepRange>& failures) {
  size_t place = failures.size() - 1;
  if (recording.mark() == nullptr) return place;
  while (place > 0 && failures[place].first > Step(recording.mark()->step())) --place;
  return place;
}

}  // namespace tickrec::rerun
