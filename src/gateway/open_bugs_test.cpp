// Known issues that journal/bugs/what-no-server-can-know.md shows to have no fix. Each test asserts
// what one would wish for, and fails at its last line.
#include "gateway/small_cluster.hpp"

namespace tickrec::gateway::testing {
namespace {

struct OpenBugs : SmallCluster {
  static constexpr std::array kRecorders{"a", "b", "c", "d", "e", "f"};

  protocol::EditMark setting(const char* status) {
    auto edit = about<protocol::EditMark>(mark);
    (*edit.mutable_facts())["status"] = status;
    return edit;
  }
  std::string status_of_mark() {
    auto facts = ask(about<protocol::DescribeMark>(mark))->summary().facts();
    return facts["status"];
  }
  std::map<std::string, sim::Storage> copy_disks() {
    std::map<std::string, sim::Storage> disks;
    for (const char* name : kRecorders) disks.emplace(name, universe.storage(name).copy());
    return disks;
  }
  void restart_all_with(std::map<std::string, sim::Storage> disks) {
    running.clear();
    for (const char* name : kRecorders) universe.storage(name) = std::move(disks[name]);
    for (const char* name : kRecorders) start_recorder(name);
    for (const char* name : {"east", "west"}) start_gateway(name);
    universe.run_for(kGrace);
  }
  bool may_read(const char* recorder) {
    protocol::ListHolds question;
    question.set_mark(from_hex(mark));
    return static_cast<bool>(ask(question, recorder));
  }

  const std::string mark = save_mark({"a", "b", "c"});
};

TEST_F(OpenBugs, DISABLED_AnEditOutlastsEveryKeepersOldDisk) {
  universe.run_for(kGrace);
  auto old_disks = copy_disks();
  ASSERT_TRUE(ask(setting("fixed")));
  restart_all_with(std::move(old_disks));
  EXPECT_EQ(status_of_mark(), "fixed");
}

TEST_F(OpenBugs, DISABLED_AnEditWithNoVersionThatReachesAGatewayLateUndoesNothing) {
  universe.run_for(kSettle);
  auto& receiver = universe.wires.receivers.at("east:1");
  const auto deliver = receiver;
  receiver = [&](const auto& request, const auto& respond) {
    if (!protocol::request_in<protocol::EditMark>(request.payload))
      return deliver(request, respond);
    held_back.emplace_back(std::bind_front(deliver, request, respond));
  };
  ASSERT_FALSE(ask(setting("open"), "east"));
  receiver = deliver;
  ASSERT_TRUE(ask(setting("fixed")));
  universe.run_for(kSettle);
  deliver_held_back();
  EXPECT_EQ(status_of_mark(), "fixed");
}

TEST_F(OpenBugs, DISABLED_AMarkThatLosesEveryCopyWhileThereIsNoQuorumIsListedAsLost) {
  grow_to_nine();
  for (const char* name : {"east", "west", "a", "b", "c", "d"}) running.erase(name);
  save_mark({"g", "h", "i"});
  universe.run_for(1min);
  for (const char* name : {"g", "h", "i"}) {
    running.erase(name);
    universe.storage(name) = {};
  }
  for (const char* name : {"a", "b", "c", "d", "g", "h", "i"}) start_recorder(name);
  for (const char* name : {"east", "west"}) start_gateway(name);
  universe.run_for(2 * kGrace);
  EXPECT_EQ(ask(protocol::SearchMarks())->total(), 2);
}

TEST_F(OpenBugs, DISABLED_AStrangerTakesNoMarkThoughTheSetUpHasHadNoQuorum) {
  for (const char* name : {"d", "e", "f"}) running.erase(name);
  universe.run_for(kGrace);
  start_recorder("drill");
  universe.run_for(kSettle);
  EXPECT_FALSE(ask(keep_of_new_mark(), "drill"));
}

TEST_F(OpenBugs, DISABLED_ARecorderThatIsCutOffRefusesARevokedToken) {
  cut({"a"}, {"b", "c", "d", "e", "f", "east", "west"});
  universe.run_for(kGrace);
  revoke_in_ledger("operator/desk", "b:1");
  universe.run_for(kGrace);
  ASSERT_FALSE(may_read("b"));
  EXPECT_FALSE(may_read("a"));
}

TEST_F(OpenBugs, DISABLED_ARevocationOutlastsEveryDisk) {
  revoke_in_ledger("operator/desk", "b:1");
  ASSERT_FALSE(may_read("b"));
  restart_all_with({});
  EXPECT_FALSE(may_read("b"));
}

TEST_F(OpenBugs, DISABLED_AGatewayThatWasNeverAdmittedEditsNoMark) {
  universe.run_for(kGrace);
  start_gateway("drill");
  universe.run_for(kGrace);
  EXPECT_FALSE(ask(setting("ignored"), "drill"));
}

}  // namespace
}  // namespace tickrec::gateway::testing
