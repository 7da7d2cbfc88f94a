#include "load/schedule.hpp"

#include <algorithm>
#include <cmath>

namespace tickrec::load {
namespace {

// A press's number is its series and then its place in that. JSON keeps 53 bits exactly.
constexpr uint64_t kSeries = uint64_t{1} << 32;
constexpr uint64_t kPrefillSeries = 1'000'000;

}  // namespace

std::vector<double> poisson_times(Draws draws, double per_s, double duration_s) {
  std::vector<double> times;
  for (double at_s = 0; per_s > 0 && (at_s += draws.exponential(1 / per_s)) < duration_s;) {
    times.push_back(at_s);
  }
  return times;
}

std::vector<PlannedPress> ordinary_presses(const Workload& workload) {
  std::vector<double> weight_up_to;
  double total = 0;
  for (uint64_t rank = 1, count = workload.room_count(); rank <= count; ++rank) {
    weight_up_to.push_back(total += std::pow(static_cast<double>(rank), -workload.marks.zipf));
  }
  std::vector<PlannedPress> presses;
  if (weight_up_to.empty()) return presses;
  Draws ranks(workload.seed, "press ranks");
  const Draws times(workload.seed, "press times");
  for (const double at_s : poisson_times(times, workload.marks.per_s, workload.duration_s)) {
    const auto room = std::ranges::lower_bound(weight_up_to, ranks.fraction() * total);
    presses.push_back(
        {presses.size() + 1, at_s, static_cast<uint64_t>(room - weight_up_to.begin())});
  }
  return presses;
}

std::vector<PlannedPress> burst_presses(const Workload& workload, size_t event, uint64_t rank) {
  const Event& burst = workload.events.at(event);
  Draws ranks(workload.seed, "burst ranks", event);
  std::vector<PlannedPress> presses;
  for (uint64_t i = 0; i < burst.count && workload.room_count() > 0; ++i) {
    const double part = static_cast<double>(i) / static_cast<double>(burst.count);
    if (burst.target == Target::kAnyRoom) rank = ranks.below(workload.room_count());
    presses.push_back(
        {(event + 1) * kSeries + i, burst.at_s + part * burst.for_s, rank, burst.at_s});
  }
  return presses;
}

uint64_t prefill_press_number(uint64_t count) { return kPrefillSeries * kSeries + count; }

}  // namespace tickrec::load
