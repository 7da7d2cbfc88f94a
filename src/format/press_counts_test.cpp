#include "format/press_counts.hpp"

#include <gmock/gmock.h>

namespace tickrec::format {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(PressCounts, AWaitOnABoundIsWithinIt) {
  PressCounts counts;
  for (const auto wait : {0us, 10'000us, 10'001us, 60'000'001us}) add_wait(counts, wait);
  EXPECT_THAT(counts.by_wait(), ElementsAre(2, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1));
  EXPECT_EQ(counts.waited_us(), 60'020'002);
}

TEST(PressCounts, TotalsGainOnlyWhatIsNewAndNeverFall) {
  PressCounts first;
  first.set_saved(1);
  add_wait(first, 5ms);
  PressCounts second = first;
  second.set_refused(1);
  add_wait(second, 20ms);
  second.add_by_wait(7);  // One entry too many.

  PressCounts totals;
  add_growth(totals, first, second);
  add_growth(totals, second, {});
  EXPECT_EQ(totals.saved(), 0);
  EXPECT_EQ(totals.refused(), 1);
  EXPECT_EQ(totals.waited_us(), 20'000);
  EXPECT_THAT(totals.by_wait(), ElementsAre(0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0));
}

}  // namespace
}  // namespace tickrec::format
