#include "sim/timings.hpp"

#include <cmath>

namespace tickrec::sim {

void vary(os::Timings& timings, double factor, os::Random& random) {
  constexpr uint64_t kSteps = 1000;
  const auto draw = [&] { return std::pow(factor, 2.0 * random.below(kSteps + 1) / kSteps - 1); };
  for (double* rate :
       {&timings.retries_in_reserve, &timings.retries_per_second, &timings.retries_per_answer,
        &timings.connections_in_reserve, &timings.connections_per_second, &timings.slowest_pace})
    *rate *= draw();
  for (os::Duration* time :
       {&timings.pace_step, &timings.pace_recovery, &timings.longest_stretch, &timings.busy_lag,
        &timings.news_life, &timings.silence_life, &timings.probe_timeout})
    *time = std::chrono::duration_cast<os::Duration>(*time * draw());
  for (int* multiple : {&timings.outlier_factor, &timings.self_doubt_factor})
    *multiple = static_cast<int>(std::ceil(*multiple * draw()));
}

}  // namespace tickrec::sim
