#include "tick_gate/tick_gate.hpp"

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/error.hpp"

namespace tickrec::tick_gate {

Baseline Baseline::of(std::span<const StepCost> plays) {
  TICKREC_ASSERT(!plays.empty());
  Baseline baseline;
  StepCost::for_each_member([&](const char* /*name*/, double StepCost::* member) {
    std::vector<double> values;
    for (const StepCost& play : plays) values.push_back(play.*member);
    std::ranges::sort(values);
    baseline.usual.*member = values[(values.size() - 1) / 2];
    baseline.least.*member = values.front();
  });
  return baseline;
}

Added::Added(const StepCost& step, const Baseline& baseline, const Prices& prices)
    : cpu_us(step.cpu_us - baseline.usual.cpu_us),
      us(cpu_us + step.blocked_us),
      wall_us(step.wall_us - baseline.usual.wall_us),
      priced_us(prices.of(step) - prices.of(baseline.least)),
      slept_us(step.slept_us),
      slow(step.all_cpu_us() + step.blocked_us - baseline.least.all_cpu_us() > kPromiseUs) {}

double usual_excess_us(std::span<const StepCost> plays, std::span<const StepCost> twins) {
  TICKREC_ASSERT(!plays.empty() && plays.size() == twins.size());
  std::vector<double> excess_us;
  for (size_t play = 0; play < plays.size(); ++play)
    excess_us.push_back(plays[play].cpu_us + plays[play].blocked_us - twins[play].cpu_us);
  std::ranges::sort(excess_us);
  return excess_us[excess_us.size() / 2];
}

// Exact, by counting: ways[n] is the chance that the entries which come out positive add up to n.
double chance_of(std::span<const int64_t> excess) {
  std::vector<double> ways{1};
  int64_t observed = 0;
  for (const int64_t entry : excess) {
    if (entry == 0) continue;
    observed += std::max<int64_t>(entry, 0);
    const auto size = static_cast<size_t>(std::abs(entry));
    ways.resize(ways.size() + size);
    for (size_t total = ways.size(); total-- > 0;) {
      ways[total] = (ways[total] + (total >= size ? ways[total - size] : 0)) / 2;
    }
  }
  return std::accumulate(ways.begin() + observed, ways.end(), 0.0);
}

}  // namespace tickrec::tick_gate
