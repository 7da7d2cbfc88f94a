#include "rerun/trial/marked_failure.hpp"

#include "rerun/trial/plain_run.hpp"

namespace tickrec::rerun {

std::vector<StepRange> failures_of_original(Recording& recording, const Trial& trial,
                                            StageTimes& stage_times) {
  StepSet failing;
  uint64_t failures = 0;
  run_plain(recording,
            {.steps = trial.steps,
             .check = trial.check,
             .player = trial.player.silent(),
             .progress = trial.progress,
             .on_checked =
                 [&](const StepRecord& record, Check& check) {
                   if (std::exchange(failures, check.result().failures) < check.result().failures)
                     failing.add({record.step, record.step});
                 }},
            stage_times);
  return {failing.ranges().begin(), failing.ranges().end()};
}

size_t marked_failure(const Recording& recording, const std::vector<StepRange>& failures) {
  size_t place = failures.size() - 1;
  if (recording.mark() == nullptr) return place;
  while (place > 0 && failures[place].first > Step(recording.mark()->step())) --place;
  return place;
}

}  // namespace tickrec::rerun
