#include "load/repair_watch.hpp"

#include <gtest/gtest.h>

namespace tickrec::load {
namespace {

using Ids = std::set<std::string>;

TEST(RepairWatch, WaitsForThreeMachinesThatStillExist) {
  const Ids destroyed{"m0"};
  RepairWatch watch;
  EXPECT_FALSE(watch.progress_s());
  watch.see({{"a", {"m0", "m1", "m2"}}, {"b", {"m1", "m1", "m2"}}, {"c", {"m1", "m2", "m3"}}},
            destroyed, 3);
  EXPECT_EQ(watch.waiting(), Ids({"a", "b"}));

  watch.see({{"a", {"m0-2", "m1", "m2"}}, {"b", {"m1", "m2"}}, {"new", {"m1"}}}, destroyed, 4);
  watch.see({{"b", {"m1", "m2"}}}, destroyed, 5);
  EXPECT_EQ(watch.waiting(), Ids({"b"}));
  EXPECT_EQ(watch.without_source(), Ids());
  EXPECT_EQ(watch.progress_s(), 4);
}

TEST(RepairWatch, AMarkThatHadAHolderInAnyListingHadASource) {
  const Ids destroyed{"m0", "m1"};
  RepairWatch watch;
  watch.see({{"gone", {"m0", "m1"}}, {"back", {}}, {"dropped", {"m2"}}}, destroyed, 3);
  watch.see({{"gone", {}}, {"back", {"m2"}}, {"dropped", {}}}, destroyed, 4);
  watch.see({{"gone", {}}, {"back", {}}, {"dropped", {}}}, destroyed, 5);
  EXPECT_EQ(watch.waiting(), Ids({"gone", "back", "dropped"}));
  EXPECT_EQ(watch.without_source(), Ids({"gone"}));
}

}  // namespace
}  // namespace tickrec::load
