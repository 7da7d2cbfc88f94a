#include "load/tally.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "synthetic/draws.hpp"

namespace tickrec::load {
namespace {

TEST(Spread, AQuantileIsNeverBetterThanTheTruthAndAtMostOnePercentWorse) {
  synthetic::Draws draws(1);
  std::vector<double> values(10'000);
  std::array<Spread, 2> halves;
  for (double& value : values) halves.at(draws.below(2)).add(value = 1 + draws.exponential(300));
  std::ranges::sort(values);
  Spread whole = Json(halves[0]);
  whole.merge(halves[1]);
  for (const size_t rank : {1, 5000, 9900, 9990, 10'000}) {
    const double reported = whole.quantile(static_cast<double>(rank) / 10'000);
    EXPECT_GE(reported, values[rank - 1]);
    EXPECT_LE(reported, values[rank - 1] * 1.01);
  }
}

TEST(Spread, OneFailureInFewerThanAHundredIsTheP99) {
  Spread spread;
  for (int i = 0; i < 98; ++i) spread.add(5);
  spread.add(kInfinitelySlow);
  EXPECT_EQ(spread.summary()["p50"], 5);
  EXPECT_EQ(spread.summary()["p99"], 1e9);
}

}  // namespace
}  // namespace tickrec::load
