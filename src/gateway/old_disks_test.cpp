// Two recorders come back with old or empty disks, while as many others as may be are silent. They
// need not be noticed (rule 26).
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"

namespace tickrec::gateway::testing {
namespace {

using protocol::EditMark;

struct OldDisks : SmallCluster, ::testing::WithParamInterface<bool> {
  using Names = std::initializer_list<const char*>;

  // F and g miss what the test does next, so only a bare quorum has it.
  OldDisks() {
    start_recorder("g");
    universe.run_for(2 * kSettle);
    EXPECT_TRUE(ask(replacing("", "fixed")));
    for (const char* name : {"a", "b"})
      backups.emplace(name, GetParam() ? sim::Storage() : universe.storage(name).copy());
    universe.run_for(1min);
    stop({"f", "g"});
  }

  EditMark replacing(const char* was, const char* status) {
    auto edit = about<EditMark>(mark);
    (*edit.mutable_was())["status"] = was;
    (*edit.mutable_facts())["status"] = status;
    return edit;
  }
  void stop(Names names) {
    for (const char* name : names) running.erase(name);
  }
  // Of that quorum, only c is left that remembers.
  void restart_with_old_disks() {
    stop({"east", "west", "a", "b", "c", "d", "e"});
    for (const char* name : {"a", "b"}) universe.storage(name) = std::move(backups.at(name));
    for (const char* name : {"a", "b", "f", "g"}) start_recorder(name);
    for (const char* name : {"east", "west"}) start_gateway(name);
    universe.run_for(3 * kGrace);
    EXPECT_FALSE(ask(replacing("fixed", "closed")));
    auto released = release_if_fixed();
    EXPECT_FALSE(released);
    auto located = ask(about<protocol::LocateMark>(mark));
    EXPECT_FALSE(located && located->confirmed());
    start_recorder("c");
    universe.run_for(3 * kGrace);
  }
  os::Outcome<protocol::ReleaseMatching::Reply> release_if_fixed() {
    protocol::ReleaseMatching request;
    request.add_marks(mark);
    (*request.mutable_filter()->mutable_facts())["status"] = "fixed";
    return ask(request);
  }

  const std::string mark = save_mark({"a", "b", "c"});
  std::map<std::string, sim::Storage> backups;
};

TEST_P(OldDisks, LetNoFilterOrEditOverlookAReopening) {
  ASSERT_TRUE(ask(replacing("fixed", "open")));
  restart_with_old_disks();
  EXPECT_EQ(release_if_fixed()->changed_size(), 1);
  EXPECT_EQ(ask(replacing("fixed", "closed")).error().cause(), Cause::kRefused);
  EXPECT_TRUE(ask(replacing("open", "fixed")));
  EXPECT_EQ(release_if_fixed()->released_size(), 1);
}

TEST_P(OldDisks, DoNotOpenAReleasedMark) {
  ASSERT_TRUE(release(mark));
  restart_with_old_disks();
  EXPECT_EQ(ask(about<protocol::LocateMark>(mark)).error().cause(), Cause::kNotFound);
}

TEST_P(OldDisks, LetNoRevokedTokenRelease) {
  revoke_in_ledger("operator/desk", "a:1");
  restart_with_old_disks();
  EXPECT_EQ(release(mark).error().cause(), Cause::kDenied);
}

INSTANTIATE_TEST_SUITE_P(OrEmptyOnes, OldDisks, ::testing::Bool());

}  // namespace
}  // namespace tickrec::gateway::testing
