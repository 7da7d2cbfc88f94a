// What `status` says of disks that work, but slowly.
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"

namespace tickrec::gateway::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct SlowDisks : SmallCluster {
  auto warnings() { return ask(protocol::GetStatus())->warnings(); }
};

TEST_F(SlowDisks, OneIsNamedUntilItIsQuickAgain) {
  universe.storage("c").added_to_syncs = 300ms;
  universe.run_for(15s);
  EXPECT_THAT(warnings(), ElementsAre(HasSubstr("the disk of the recorder at c:1 takes 30")));
  universe.storage("c").added_to_syncs = {};
  universe.run_for(15s);
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_F(SlowDisks, NoneIsNamedIfAllAreAlike) {
  for (const char* name : {"a", "b", "c", "d", "e", "f"})
    universe.storage(name).added_to_syncs = 150ms;
  for (int seconds = 0; seconds < 30; ++seconds, universe.run_for(1s))
    EXPECT_THAT(warnings(), IsEmpty());
}

}  // namespace
}  // namespace tickrec::gateway::testing
