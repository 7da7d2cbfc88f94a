#include "ledger/forgotten_purges.hpp"

#include <gtest/gtest.h>

namespace tickrec::ledger {
namespace {

MarkId mark(int number) { return MarkId(fmt::format("{:010}", number)); }

TEST(ForgottenPurges, ARowMissesNoMarkAndStopsGrowing) {
  FilterRow row;
  for (int count = 1; count <= 200; ++count) {
    add_to(row, mark(count));
    for (int added = 1; added <= count; ++added) ASSERT_TRUE(may_name(row, mark(added)));
    ASSERT_LE(row.bits().size(), std::min(8 * count, 512));
  }
}

// Each row has about this many once ten million purges are forgotten.
TEST(ForgottenPurges, ARowOf153NamesFewOthers) {
  FilterRow row;
  for (int added = 0; added < 153; ++added) add_to(row, mark(added));
  int named = 0;
  for (int other = 1000; other < 51'000; ++other) named += may_name(row, mark(other)) ? 1 : 0;
  EXPECT_LT(named, 50);
}

}  // namespace
}  // namespace tickrec::ledger
