#include "sim/timings.hpp"

#include <bit>
#include <cmath>

namespace tickrec::sim {
namespace {

double draw_within(double factor, os::Random& random) {
  constexpr uint64_t kSteps = 1000;
  return std::pow(factor, 2.0 * random.below(kSteps + 1) / kSteps - 1);
}

}  // namespace

void vary(os::Timings& timings, double factor, os::Random& random) {
  const auto draw = [&] { return draw_within(factor, random); };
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

VariedWaits::VariedWaits(double factor, os::Random& random) {
  constexpr size_t kDoublings = 18;
  while (factor != 1 && factors_.size() < kDoublings)
    factors_.push_back(draw_within(factor, random));
}

os::Duration VariedWaits::vary(os::Duration wait) const {
  const size_t width = std::bit_width(static_cast<uint64_t>(wait / std::chrono::milliseconds(1)));
  if (width == 0 || width > factors_.size()) return wait;
  return std::chrono::duration_cast<os::Duration>(wait * factors_[width - 1]);
}

}  // namespace tickrec::sim
