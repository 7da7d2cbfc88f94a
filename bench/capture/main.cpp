// Records rooms that write in many ways, prints what that adds to a step, and enforces the Tick
// gate.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "tick_gate/tick_gate.hpp"
#include "trial.hpp"

namespace tickrec::bench {
namespace {

using enum Pattern;

constexpr std::optional<Pattern> kBrawl;

constexpr std::array<Scenario, 19> kScenarios{{
    {"reference", 40, kClustered, 5},
    {"hot-300", 40, kHot, 300},
    {"scattered-250", 40, kScattered, 250},
    {"scattered-1500", 40, kScattered, 1500},
    {"sweep-330", 40, kSweep, 330},
    {"rewrite", 40, kRewrite, 5},
    {"split-rewrite", 40, kSplitRewrite, 5},
    {"tiny", 0.3, kScattered, 20},
    {"odd-size", 13.37, kRewrite, 5},
    {"large", 400, kClustered, 5, 1, false, 4},
    {"large-rewrite", 400, kRewrite, 5, 1, false, 4},
    {"4x-reference", 40, kClustered, 5, 4},
    {"4x-scattered-1500", 40, kScattered, 1500, 4},
    {"4x-in-phase", 40, kScattered, 1500, 4, true},
    {"4x-beside-rerun", 40, kScattered, 1500, 4, false, 1, 1},
    {"4x-rewrite", 40, kRewrite, 5, 4},
    {"brawl", 40, kBrawl},
    {"brawl-unused-heap", 160, kBrawl},
    {"4x-brawl", 40, kBrawl, 0, 4},
}};

bool is_heavy(const Scenario& scenario) {
  return !scenario.pattern || scenario.pattern == kRewrite || scenario.pattern == kSplitRewrite ||
         static_cast<double>(scenario.pages) >= tick_gate::kHeavyPages;
}

double quantile(const std::vector<double>& sorted, double fraction) {
  return sorted[static_cast<size_t>(std::ceil(fraction * static_cast<double>(sorted.size()))) - 1];
}

void print_heading(const tick_gate::Prices& prices) {
  fmt::print(
      "Times are microseconds added to a step. docs/internals/tick-gate.md explains the columns.\n"
      "Prices: a fault {:.2f}, a system call {:.2f}, a megabyte {:.0f}.\n\n"
      "| scenario | played | p50 | p99.9 | worst | over 2 ms | wall worst | least | priced | slept "
      "| slow | late | unhashed | CPU |\n"
      "|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|\n",
      prices.fault_us, prices.system_call_us, prices.byte_us * 1e6);
}

void print_row(const Scenario& scenario, std::string_view played, const Figures& figures) {
  const std::vector<double>& added = figures.added_us;
  fmt::print(
      "| {:17} | {:7} | {:5.0f} | {:5.0f} | {:5.0f} | {:4} | {:6.0f} | {:5.0f} | {:5.0f} | {:5.0f} "
      "| {:4} | {:4} | {:4} | {:5.1f}% |\n",
      scenario.name, played, quantile(added, 0.5), quantile(added, 0.999), added.back(),
      added.end() - std::ranges::upper_bound(added, tick_gate::kPromiseUs), figures.worst_wall_us,
      figures.worst_least_us, figures.worst_priced_us, figures.worst_slept_us,
      std::reduce(figures.slow_steps.begin(), figures.slow_steps.end()), figures.late,
      figures.unhashed, figures.cpu_percent);
}

// The other columns are those of the rows above it.
void print_row(const Scenario& scenario, std::string_view played, const TwinFigures& figures) {
  fmt::print("| {:17} | {} beside twins | | | | | | {:.0f} | | | | | {} | {:.1f}% |\n",
             scenario.name, played, figures.worst_usual_us, figures.unhashed, figures.cpu_percent);
}

// Gathers what fails the gate, over all scenarios.
class Verdict {
 public:
  void add(const Scenario& scenario, const Trial& trial) {
    const auto at_most = [&](double limit_us, double us, std::string_view what,
                             std::string_view where = "") {
      if (us > limit_us)
        failures_.push_back(
            fmt::format("{}: {} {:.0f} us, over {}{}", scenario.name, what, us, limit_us, where));
    };
    const Figures& recorded = trial.recorded;
    const std::optional<TwinFigures>& twins = trial.recorded_beside_twins;
    at_most(tick_gate::kMostWorkUs, recorded.worst_least_us, "part 1: a step's least is");
    if (twins) {
      at_most(tick_gate::kMostWorkUs, twins->worst_usual_us,
              fmt::format("part 1: step {} exceeds its twin by", twins->worst_step));
    }
    at_most(tick_gate::kMostWorkUs, recorded.worst_priced_us, "part 2: a step is priced at",
            fmt::format(", in step {}", recorded.worst_priced_step));
    at_most(tick_gate::kMostSleepUs, recorded.worst_slept_us, "part 2: a step slept");
    at_most(tick_gate::margin_us(is_heavy(scenario)), quantile(recorded.added_us, 0.999),
            "part 4: p99.9 is");
    if (const uint64_t unhashed = recorded.unhashed + (twins ? twins->unhashed : 0); unhashed > 0)
      failures_.push_back(fmt::format("{}: {} steps unhashed", scenario.name, unhashed));
    std::ranges::transform(recorded.slow_steps, trial.control.slow_steps,
                           std::back_inserter(excess_), std::minus());
  }

  // Returns whether the gate held.
  bool print() {
    const double chance = tick_gate::chance_of(excess_);
    fmt::print("\nSlow steps beyond the control's: {} in {} plays or minutes, p = {:.2g}\n",
               std::reduce(excess_.begin(), excess_.end()), excess_.size(), chance);
    if (chance <= tick_gate::kSignificance)
      failures_.emplace_back("part 3: more slow steps than the control");
    for (const std::string& failure : failures_) fmt::print("FAILED {}\n", failure);
    if (failures_.empty()) fmt::print("The Tick gate held, and every step was hashed.\n");
    return failures_.empty();
  }

 private:
  std::vector<std::string> failures_;
  std::vector<int64_t> excess_;
};

// All of them if `names` is empty.
std::vector<Scenario> scenarios_called(const std::vector<std::string>& names) {
  if (names.empty()) return {kScenarios.begin(), kScenarios.end()};
  std::vector<Scenario> found;
  for (const std::string& name : names) {
    const auto* const scenario = std::ranges::find(kScenarios, name, &Scenario::name);
    if (scenario == kScenarios.end()) {
      std::string all;
      for (const Scenario& each : kScenarios) all += fmt::format(" {}", each.name);
      fail(Cause::kInvalid, "no scenario is called '{}'; there are:{}", name, all);
    }
    found.push_back(*scenario);
  }
  return found;
}

int run(int argc, char** argv) {
  std::vector<std::string> names;
  Course course;
  bool with_fork = false;
  CLI::App app(
      "Measures what recording adds to a step. Exits 1 if the Tick gate fails or a step goes "
      "unhashed.\nExample: capture-bench --scenario reference,4x-brawl --fork");
  app.add_option("--scenario", names,
                 "Default: all, at a minute and a half each, or five for Brawl")
      ->delimiter(',');
  app.add_flag("--fork", with_fork,
               "Also play the peer: a whole-world hash, and a fork every 10 s");
  app.add_option("--steps", course.steps, "Of each room in each play (default: 300)")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--core", course.first_core, "The first core to use")
      ->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argc, argv);

  const std::vector<Scenario> scenarios = scenarios_called(names);
  const auto prices = tick_gate::Prices::measure();
  print_heading(prices);
  Verdict verdict;
  for (const Scenario& scenario : scenarios) {
    const Trial trial = run_trial(scenario, course, prices, with_fork);
    print_row(scenario, "tickrec", trial.recorded);
    print_row(scenario, "control", trial.control);
    if (trial.forked) print_row(scenario, "fork", *trial.forked);
    if (trial.recorded_beside_twins) print_row(scenario, "tickrec", *trial.recorded_beside_twins);
    if (trial.forked_beside_twins) print_row(scenario, "fork", *trial.forked_beside_twins);
    verdict.add(scenario, trial);
  }
  return verdict.print() ? 0 : 1;
}

}  // namespace
}  // namespace tickrec::bench

int main(int argc, char** argv) {
  try {
    return tickrec::bench::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "capture-bench: {}\n", error.what());
    return 2;
  }
}
