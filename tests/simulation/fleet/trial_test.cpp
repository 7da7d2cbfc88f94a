// Rules 37 to 41: a thousand small machines keep their budgets, in simulated time.
#include "simulation/fleet/trial.hpp"

#include <gmock/gmock.h>

#include "base/log.hpp"

namespace tickrec::simulation::fleet {
namespace {

using testing::IsEmpty;

struct AThousandMachines : testing::Test {
  AThousandMachines() { log::set_level(log::Level::kOff); }
};

TEST_F(AThousandMachines, DISABLED_StartTogetherRestAndVerifyABacklog) {
  Verdict verdict = run_trial(1, {.last_phase = Phase::kBacklog}, stdout);
  EXPECT_THAT(verdict.violations, IsEmpty())
      << "see: tickrec-simulate 1 --fleet 1000 --until backlog";
  EXPECT_GT(verdict.reached["saved"], Plan().backlog);
  EXPECT_GT(verdict.reached["a mark was looked up"], 300U);
}

TEST_F(AThousandMachines, DISABLED_TakeABurstAndFaults) {
  Verdict verdict = run_trial(2, {.first_phase = Phase::kBurst}, stdout);
  EXPECT_THAT(verdict.violations, IsEmpty()) << "see: tickrec-simulate 2 --fleet 1000 --from burst";
  EXPECT_GT(verdict.reached["a copy was destroyed"], 0U);
  EXPECT_GT(verdict.reached["a mark was looked up"], 1000U);
}

}  // namespace
}  // namespace tickrec::simulation::fleet
