// Rules 37 to 41: a thousand small machines keep their budgets, in simulated time.
#include "simulation/fleet/trial.hpp"

#include <gmock/gmock.h>

#include "base/log.hpp"

namespace tickrec::simulation::fleet {
namespace {

// Each test starts a fleet of its own, so that they run side by side.
std::map<std::string, uint64_t> expect_budgets_kept(uint64_t seed, const std::string& from,
                                                    const std::string& until) {
  log::set_level(log::Level::kOff);
  const std::map<std::string, Phase> phases = phases_by_name();
  const Verdict verdict =
      run_trial(seed, {.first_phase = phases.at(from), .last_phase = phases.at(until)}, stdout);
  EXPECT_THAT(verdict.violations, testing::IsEmpty()) << fmt::format(
      "see: tickrec-simulate {} --fleet 1000 --from {} --until {}", seed, from, until);
  return verdict.reached;
}

TEST(AThousandMachines, StartTogetherRestAndVerifyABacklog) {
  auto reached = expect_budgets_kept(1, "rest", "backlog");
  EXPECT_GT(reached["saved"], Plan().backlog);
  EXPECT_GT(reached["a mark was looked up"], 300U);
}

TEST(AThousandMachines, TakeABurstAsTwentyCrash) {
  EXPECT_GT(expect_budgets_kept(2, "burst", "burst")["a mark was looked up"], 900U);
}

TEST(AThousandMachines, LoseTwoAsFiftyAreCutOff) {
  EXPECT_GT(expect_budgets_kept(3, "faults", "faults")["a copy was destroyed"], 0U);
}

TEST(AHundredMachines, AnswerSearchesWhileTheLeaderChanges) {
  log::set_level(log::Level::kOff);
  const Plan plan{
      .machines = 100, .rooms = 20, .first_phase = Phase::kLeaders, .last_phase = Phase::kLeaders};
  EXPECT_THAT(run_trial(5, plan, stdout).violations, testing::IsEmpty());
}

TEST(AHundredMachines, TellAHookOfEveryMarkWhileTheLeaderChanges) {
  log::set_level(log::Level::kOff);
  const Plan plan{.machines = 100,
                  .rooms = 20,
                  .has_hooks = true,
                  .first_phase = Phase::kLeaders,
                  .last_phase = Phase::kLeaders};
  Verdict verdict = run_trial(6, plan, stdout);
  EXPECT_THAT(verdict.violations, testing::IsEmpty());
  EXPECT_GT(verdict.reached["a hook was told"], 300U);
}

TEST(AThousandMachines, RecoverFromAnOutageAndARebuild) {
  EXPECT_EQ(expect_budgets_kept(4, "outage", "rebuild")["the ledger was rebuilt"], 1U);
}

}  // namespace
}  // namespace tickrec::simulation::fleet
