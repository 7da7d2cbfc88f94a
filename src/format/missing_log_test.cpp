#include "format/missing_log.hpp"

#include <gmock/gmock.h>

namespace tickrec::format {
namespace {

using testing::HasSubstr;

StepRange steps(uint64_t first, uint64_t last) { return {Step(first), Step(last)}; }

TEST(MissingLog, EachStepIsGivenItsOwnCause) {
  LogAccount account = account_from(Step(10));
  account.set_until(100);
  add_gap(account, steps(40, 41));
  const MissingLog missing = explain_missing(
      {steps(0, 19), steps(40, 49), steps(110, 111), steps(151, UINT64_MAX)}, Step(150), account);
  EXPECT_EQ(missing.why,
            "the log of steps 0 to 9 has yet to arrive, is no longer kept, or was never recorded; "
            "the log of steps 10 to 19, steps 42 to 49 was recorded, but has been evicted or lost "
            "with its recorders; the log has a gap at steps 40 to 41, steps 110 to 111; "
            "the log goes only as far as step 150: steps from 151 on were not played, or are not "
            "stored");
  EXPECT_FALSE(missing.evicted);
  EXPECT_TRUE(explain_missing({steps(42, 49)}, Step(150), account).evicted);
}

TEST(MissingLog, ARoomsFirstSecondIsNoGap) {
  EXPECT_EQ(explain_missing({steps(0, 20)}, std::nullopt, {}).why,
            "none of the session's log has been stored yet");
}

TEST(MissingLog, AGapThatAnAccountHasForgottenIsNotCalledEvicted) {
  LogAccount account;
  account.set_until(10'000);
  for (uint64_t step = 10; step < 5'000; step += 10) add_gap(account, steps(step, step));
  EXPECT_LT(account.gaps_size(), 100);
  EXPECT_THAT(explain_missing({steps(10, 10)}, Step(9'999), account).why,
              HasSubstr("or was never recorded"));
  EXPECT_EQ(explain_missing({steps(4'990, 4'990)}, Step(9'999), account).why,
            "the log has a gap at step 4990");
}

}  // namespace
}  // namespace tickrec::format
