// A recorder that has come back with an old or empty disk, while those that know better are silent.
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"

namespace tickrec::gateway::testing {
namespace {

using protocol::EditMark;
using ::testing::HasSubstr;

struct OldDisks : SmallCluster {
  using Names = std::initializer_list<const char*>;

  OldDisks() {
    start_seventh_recorder();
    EXPECT_TRUE(ask(replacing("", "fixed")));
    for (const char* name : {"a", "b"}) backups.emplace(name, universe.storage(name).copy());
    universe.run_for(1min);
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
  void restore(Names names) {
    stop(names);
    for (const char* name : names) {
      universe.storage(name) = std::move(backups.at(name));
      start_recorder(name);
    }
  }
  void start_gateways() {
    for (const char* name : {"east", "west"}) start_gateway(name);
    universe.run_for(3 * kGrace);
  }
  void reopen_and_stop_holders() {
    ASSERT_TRUE(ask(replacing("fixed", "open")));
    stop({"east", "west", "a", "b", "c"});
  }
  protocol::ReleaseMatching::Reply release_if_fixed() {
    protocol::ReleaseMatching request;
    request.add_marks(mark);
    (*request.mutable_filter()->mutable_facts())["status"] = "fixed";
    return *ask(request);
  }
  // A to d confirm it, which is just enough.
  void revoke_and_stop_all() {
    stop({"e", "f", "g"});
    universe.run_for(2 * kSilence);
    protocol::ListRevocations news;
    news.add_revoked_tokens("operator/desk");
    sim::Process gateway(universe, "east");
    for (const char* to : {"a:1", "b:1", "c:1", "d:1"})
      gateway.run(protocol::call(gateway.host(), to, news, 1s));
    stop({"east", "west", "a", "b", "c", "d"});
    for (const char* name : {"e", "f", "g"}) start_recorder(name);
  }

  const std::string mark = save_mark({"a", "b", "c"});
  std::map<std::string, sim::Storage> backups;
};

TEST_F(OldDisks, OneLetsNoFilterOrEditOverlookAReopening) {
  reopen_and_stop_holders();
  restore({"a"});
  start_gateways();
  EXPECT_EQ(release_if_fixed().unconfirmed_size(), 1);
  auto edited = ask(replacing("fixed", "closed"));
  ASSERT_FALSE(edited);
  EXPECT_THAT(edited.error().what(), HasSubstr("may have a newer edit"));
  start_recorder("b");
  universe.run_for(kSettle);
  EXPECT_EQ(release_if_fixed().changed_size(), 1);
}

TEST_F(OldDisks, NorDoesOneWhoseGatewayWasCutOffAndNeverRestarted) {
  for (const char* name : {"a", "b", "c"}) universe.wires.cut(name, "west");
  ASSERT_TRUE(ask(replacing("fixed", "open"), "east"));
  stop({"east", "a", "b", "c"});
  universe.run_for(kSilence);
  restore({"a"});
  start_gateway("east");
  universe.wires.heal();
  universe.run_for(3 * kGrace);
  EXPECT_EQ(release_if_fixed().unconfirmed_size(), 1);
}

TEST_F(OldDisks, TwoLetNoFilterOverlookIt) {
  reopen_and_stop_holders();
  restore({"a", "b"});
  start_gateways();
  EXPECT_EQ(release_if_fixed().unconfirmed_size(), 1);
}

// It is expected to fail, and tests/e2e/cluster/test_open_bugs.py runs it.
TEST_F(OldDisks, DISABLED_TwoLetNoEditOverlookIt) {
  reopen_and_stop_holders();
  restore({"a", "b"});
  start_gateways();
  EXPECT_FALSE(ask(replacing("fixed", "closed")));
}

// It is expected to fail, and tests/e2e/cluster/test_open_bugs.py runs it.
TEST_F(OldDisks, DISABLED_OneDoesNotOpenAReleasedMark) {
  ASSERT_TRUE(release(mark));
  stop({"east", "west", "a", "b", "c"});
  restore({"a"});
  start_gateways();
  EXPECT_FALSE(ask(about<protocol::LocateMark>(mark)));
}

TEST_F(OldDisks, AnEmptyOneLetsNoRevokedTokenRelease) {
  revoke_and_stop_all();
  backups.at("a") = {};
  restore({"a"});
  // The second gateways no longer hear of the disk that it had.
  for (int starts = 0; starts < 2; ++starts) {
    start_gateways();
    auto released = release(save_mark({"e", "f", "g"}));
    ASSERT_FALSE(released);
    EXPECT_THAT(released.error().what(), HasSubstr("a disk was replaced"));
  }
}

// It is expected to fail, and tests/e2e/cluster/test_open_bugs.py runs it.
TEST_F(OldDisks, DISABLED_NorDoesOneFromBeforeTheRevocation) {
  revoke_and_stop_all();
  restore({"a"});
  start_gateways();
  EXPECT_FALSE(release(save_mark({"e", "f", "g"})));
}

TEST_F(OldDisks, AreNotSuspectedByANewGatewayIfNoRecorderHasRestarted) {
  stop({"a", "b"});
  start_gateways();
  EXPECT_TRUE(ask(replacing("fixed", "fixed")));
  EXPECT_EQ(release_if_fixed().released_size(), 1);
  stop({"c"});
  start_gateways();
  EXPECT_TRUE(release(save_mark({"d", "e", "f"})));
}

// It is expected to fail, and tests/e2e/cluster/test_open_bugs.py runs it.
TEST_F(OldDisks, DISABLED_NorIsOneThatWasReplacedLongBefore) {
  backups.at("a") = {};
  restore({"a"});
  universe.run_for(5min);
  stop({"east", "west", "b", "c", "g"});
  for (const char* name : {"a", "d", "e", "f"}) start_recorder(name);
  start_gateways();
  auto released = release(save_mark({"d", "e", "f"}));
  EXPECT_TRUE(released) << released.error().what();
}

TEST_F(OldDisks, NorDuringARollingRestart) {
  for (const char* name : {"a", "b", "c"}) start_recorder(name);
  universe.run_for(kSettle);
  stop({"d"});
  EXPECT_EQ(release_if_fixed().released_size(), 1);
}

TEST_F(OldDisks, NorOnceTheSilentAreGivenUp) {
  stop({"g"});
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) start_recorder(name);
  start_gateways();
  EXPECT_TRUE(ask(replacing("fixed", "fixed")));
  protocol::Drain request;
  request.set_recorder("g");
  request.set_change(protocol::Drain::LOST);
  ASSERT_TRUE(ask(request));
  EXPECT_EQ(release_if_fixed().released_size(), 1);
}

}  // namespace
}  // namespace tickrec::gateway::testing
