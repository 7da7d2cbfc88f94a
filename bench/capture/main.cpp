// Runs each way of capturing a world on the same work, and prints what it adds to a step.
#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/error.hpp"
#include "trial.hpp"

namespace tickrec::bench {
namespace {

using enum Pattern;

constexpr double kLimitUs = 2000;

constexpr std::array<Scenario, 16> kScenarios{{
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
}};

double quantile(const std::vector<double>& sorted, double fraction) {
  return sorted[static_cast<size_t>(std::ceil(fraction * static_cast<double>(sorted.size()))) - 1];
}

void print_heading() {
  for (const Entrant& entrant : entrants()) fmt::print("{:>9}: {}\n", entrant.name, entrant.method);
  fmt::print(
      "\nTimes are microseconds added to a step, in the tick thread's processor time unless they\n"
      "say wall. Noise is the worst unrecorded step. CPU is of one core, for all of one room.\n\n"
      "| scenario | contender | p50 | p99 | p99.9 | worst | noise | over 2 ms | wall p99 | "
      "wall worst | CPU | unhashed | checkpoints |\n"
      "|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|\n");
}

// Returns whether the promise held.
bool print_row(const Scenario& scenario, const Entrant& entrant, const Result& result) {
  const std::vector<double>& cpu = result.added_cpu_us;
  const auto over_limit = std::ranges::count_if(cpu, [](double us) { return us > kLimitUs; });
  fmt::print(
      "| {:17} | {:8} | {:5.0f} | {:5.0f} | {:5.0f} | {:5.0f} | {:4.0f} | {:4} | {:5.0f} | {:5.0f} "
      "| {:5.1f}% | {:3} | {:3} |\n",
      scenario.name, entrant.name, quantile(cpu, 0.5), quantile(cpu, 0.99), quantile(cpu, 0.999),
      cpu.back(), result.control_worst_cpu_us, over_limit, quantile(result.added_wall_us, 0.99),
      result.added_wall_us.back(), result.cpu_percent, result.unhashed, result.checkpoints);
  std::fflush(stdout);
  return over_limit == 0 && result.unhashed == 0;
}

// All of `choices` if `names` is empty.
template <typename Choice>
std::vector<Choice> chosen(std::span<const Choice> choices, const std::vector<std::string>& names) {
  if (names.empty()) return {choices.begin(), choices.end()};
  std::vector<Choice> found;
  for (const std::string& name : names) {
    const auto choice = std::ranges::find(choices, name, &Choice::name);
    if (choice == choices.end()) fail(Cause::kInvalid, "nothing is called '{}'", name);
    found.push_back(*choice);
  }
  return found;
}

int run(int argc, char** argv) {
  std::vector<std::string> scenarios;
  std::vector<std::string> contenders;
  int steps = 300;
  int core = 0;
  CLI::App app(
      "Compares ways to hash and checkpoint a world. Exits 1 if tickrec's adds more than 2 ms to a "
      "step or leaves one unhashed.\nExample: capture-bench --scenario reference --steps 3000");
  app.add_option("--scenario", scenarios, "Default: all, which takes a quarter of an hour")
      ->delimiter(',');
  app.add_option("--contender", contenders, "Default: all")->delimiter(',');
  app.add_option("--steps", steps, "Recorded steps of each room")->check(CLI::Range(1, 1'000'000));
  app.add_option("--core", core, "The first core to use")->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argc, argv);

  const std::vector<Entrant> running = chosen(entrants(), contenders);
  const std::vector<Scenario> course = chosen<Scenario>(kScenarios, scenarios);
  print_heading();
  std::fflush(stdout);
  bool kept_promise = true;
  for (const Scenario& scenario : course) {
    for (const Entrant& entrant : running) {
      const bool held = print_row(scenario, entrant, run_trial(scenario, entrant, steps, core));
      if (entrant.name == "tickrec" && !held) kept_promise = false;
    }
  }
  return kept_promise ? 0 : 1;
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
