// What `status` says of disks that work, but slowly.
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"
#include "protocol/directory.hpp"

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

TEST_F(SlowDisks, OpenNoReleasedMark) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kSettle);
  ASSERT_TRUE(release(mark));
  for (const char* name : {"a", "b", "c", "d", "e", "f"})
    universe.storage(name).added_to_syncs = 1300ms;
  for (int turn = 0; turn < 40; ++turn, universe.run_for(500ms)) {
    protocol::Gateways none(user.host(), {});
    protocol::Settings settings;
    settings.recorders = {"d:1", "e:1"};
    protocol::Directory directory(user.host(), none, settings);
    const auto request = about<protocol::LocateMark>(mark);
    const auto located = turn % 2 ? ask(request) : user.run(os::attempt(directory.locate(request)));
    ASSERT_FALSE(located) << turn;
    EXPECT_THAT(located.error().what(), HasSubstr("was released"));
  }
}

}  // namespace
}  // namespace tickrec::gateway::testing
