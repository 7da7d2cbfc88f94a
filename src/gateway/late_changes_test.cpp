// A change that reaches the keepers late must undo nothing that came meanwhile (rule 27).
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"
#include "protocol/change_requests.hpp"

namespace tickrec::gateway::testing {
namespace {

using protocol::EditMark;

struct LateChanges : SmallCluster {
  LateChanges() {
    universe.run_for(kSettle);
    EXPECT_TRUE(ask(setting("fixed"), "east"));
    hold_back([](const std::string& from, const ledger::Change& change) {
      return from == "west" && !change.request().empty();
    });
  }

  EditMark setting(const char* status, const char* was = nullptr) {
    auto edit = about<EditMark>(mark);
    (*edit.mutable_facts())["status"] = status;
    if (was != nullptr) (*edit.mutable_was())["status"] = was;
    return edit;
  }
  template <typename Request>
  Request of_the_mark() {
    Request request;
    request.add_marks(mark);
    return request;
  }
  protocol::ReleaseMatching if_fixed() {
    auto request = of_the_mark<protocol::ReleaseMatching>();
    (*request.mutable_filter()->mutable_facts())["status"] = "fixed";
    return request;
  }
  template <typename Request>
  void give_up_on(const Request& request) {
    EXPECT_EQ(ask(request, "west").error().cause(), Cause::kUnavailable);
  }
  protocol::MarkSummary summary() {
    return ask(about<protocol::DescribeMark>(mark), "east")->summary();
  }

  const std::string mark = save_mark({"a", "b", "c"});
};

TEST_F(LateChanges, AReleaseDoesNotTakeAMarkThatWasReopened) {
  auto purge = of_the_mark<protocol::ReleaseMarks>();
  purge.set_purge(true);
  give_up_on(purge);
  give_up_on(if_fixed());
  ASSERT_TRUE(ask(setting("reopened"), "east"));
  deliver_held_back();
  EXPECT_EQ(summary().state(), protocol::MarkSummary::HELD);
}

TEST_F(LateChanges, NorOneThatWasRestored) {
  give_up_on(if_fixed());
  ASSERT_TRUE(ask(if_fixed(), "east"));
  ASSERT_TRUE(ask(of_the_mark<protocol::RestoreMarks>(), "east"));
  deliver_held_back();
  EXPECT_EQ(summary().state(), protocol::MarkSummary::HELD);
}

// Whichever leads takes it alone, and the others then forget all that is not on their disks.
TEST_F(LateChanges, NorDoesOneThatOnlyACutOffKeeperHasStored) {
  give_up_on(if_fixed());
  const auto all = {"a", "b", "c", "d", "e", "f"};
  sim::Process server(universe, "elsewhere");
  ledger::Client client(server.host(), [] { return std::vector<os::Address>{"a:1"}; });
  server.run(client.read({}));
  const std::string leader = client.leader().substr(0, 1);
  universe.wires.isolate(leader);
  deliver_held_back();
  for (const char* name : all) {
    if (name != leader) start_recorder(name);
  }
  universe.run_for(kGrace);
  ASSERT_TRUE(ask(setting("reopened"), "east"));
  universe.wires.rejoin(leader);
  universe.run_for(2 * kGrace);
  EXPECT_EQ(summary().state(), protocol::MarkSummary::HELD);
}

TEST_F(LateChanges, AnEditUndoesNoLaterOneWithOrWithoutWas) {
  for (const char* was : {"fixed", static_cast<const char*>(nullptr)})
    give_up_on(setting("closed", was));
  for (const char* status : {"open", "fixed"}) ASSERT_TRUE(ask(setting(status), "east"));
  deliver_held_back();
  EXPECT_EQ(summary().facts().at("status"), "fixed");
}

// The ledger's time stands still meanwhile, so counting back makes the later edit seem the older.
TEST_F(LateChanges, AnEditThatWaitedForAQuorumIsNotPutBeforeAnOlderOne) {
  const auto all = {"a", "b", "c", "d", "e", "f"};
  is_held_back = [](const auto&, const auto& change) { return !change.request().empty(); };
  const auto edit = [this](const char* gateway, const char* status, os::Duration timeout) {
    return protocol::call(user.host(), gateway, setting(status), timeout);
  };
  ASSERT_FALSE(user.run(os::attempt(edit("west:1", "older", 50ms))));
  for (const char* name : all) running.erase(name);
  universe.run_for(500ms);
  os::Group<bool, EditMark::Reply> later(user.host().loop);
  later.add(true, edit("east:1", "later", 10s));
  universe.run_for(500ms);
  held_back.clear();
  bool has_older = false;
  for (const char* name : all) start_recorder(name);
  hold_back([&](const std::string& from, const ledger::Change& change) {
    return from == "east" && !change.request().empty();
  });
  for (int turn = 0; turn < 30 && !has_older; ++turn) {
    universe.run_for(100ms);
    has_older = summary().facts().at("status") == "older";
  }
  ASSERT_TRUE(has_older);
  deliver_held_back();
  const bool is_acknowledged = static_cast<bool>(user.run(later.next())->outcome);
  EXPECT_EQ(summary().facts().at("status"), is_acknowledged ? "later" : "older");
}

// Keepers that restart count on from their last entry, so the two edits may get the same time.
TEST_F(LateChanges, NorIsOneThatCameJustAfterTheKeepersRestarted) {
  const auto all = {"a", "b", "c", "d", "e", "f"};
  const auto edit = [this](const char* gateway, const char* status, os::Duration timeout) {
    return protocol::call(user.host(), gateway, setting(status), timeout);
  };
  ledger::Change older;
  const auto is_edit = [&](const std::string& from, const ledger::Change& change) {
    if (from == "west" && change.has_edit()) older = change;
    return from != "elsewhere" && change.has_edit();
  };
  is_held_back = is_edit;
  universe.run_for(2500ms);
  ASSERT_FALSE(user.run(os::attempt(edit("west:1", "older", 50ms))));
  running.erase("west");
  for (const char* name : all) running.erase(name);
  universe.run_for(500ms);
  held_back.clear();
  for (const char* name : all) start_recorder(name);
  hold_back(is_edit);
  for (int turn = 0; !ask(about<protocol::DescribeMark>(mark), "east")->as_of().confirmed(); ++turn)
    ASSERT_LT(turn, 10);
  os::Group<bool, EditMark::Reply> later(user.host().loop);
  later.add(true, edit("east:1", "later", 10s));
  universe.run_for(50ms);
  ASSERT_FALSE(held_back.empty());
  sim::Process server(universe, "elsewhere");
  ledger::Client client(server.host(), [] { return std::vector<os::Address>{"a:1"}; });
  server.run(client.change(older.SerializeAsString()));
  deliver_held_back();
  const os::Outcome<EditMark::Reply> outcome = user.run(later.next())->outcome;
  ASSERT_EQ(summary().facts().at("status"), "older");
  EXPECT_FALSE(outcome);
}

TEST_F(LateChanges, AnEditIsNotAcknowledgedOnceAReleaseByFilterHasTakenItsMark) {
  os::Group<bool, EditMark::Reply> reopening(user.host().loop);
  reopening.add(true, protocol::call(user.host(), "west:1", setting("open", "fixed"), 10s));
  universe.run_for(100ms);
  ASSERT_EQ(ask(if_fixed(), "east")->released_size(), 1);
  deliver_held_back();
  EXPECT_EQ(user.run(reopening.next())->outcome.error().cause(), Cause::kNotFound);
}

TEST_F(LateChanges, OfTwoRivalEditsThatWaitOnStalledDisksOneWins) {
  is_held_back = nullptr;
  const auto stall = [this](bool hang) {
    for (const char* name : {"a", "b", "c", "d", "e", "f"})
      universe.storage(name).syncs_hang = hang;
  };
  stall(true);
  os::Group<std::string, EditMark::Reply> rivals(user.host().loop);
  for (const auto& [gateway, status] : {std::pair("west:1", "open"), {"east:1", "closed"}}) {
    rivals.add(status, protocol::call(user.host(), gateway, setting(status, "fixed"), 10s));
    universe.run_for(300ms);
  }
  stall(false);
  std::vector<std::string> winners;
  while (auto finished = user.run(rivals.next())) {
    if (finished->outcome) winners.push_back(finished->key);
  }
  EXPECT_THAT(winners, ::testing::ElementsAre(summary().facts().at("status")));
}

TEST_F(LateChanges, ACommandsEditUndoesNoLaterOneThoughItReachesItsGatewayLate) {
  is_held_back = nullptr;
  sim::Wires::Receiver& west = universe.wires.receivers.at("west:1");
  west = [this, deliver = west](const auto& request, const auto& respond) {
    if (!protocol::request_in<EditMark>(request.payload)) return deliver(request, respond);
    held_back.emplace_back(std::bind_front(deliver, request, respond));
  };
  protocol::Gateways gateways(user.host(), {"west:1"});
  protocol::ChangeRequests changes(user.host(), gateways);
  ASSERT_FALSE(user.run(os::attempt(changes.send(setting("closed")))));
  ASSERT_TRUE(ask(setting("open"), "east"));
  deliver_held_back();
  EXPECT_EQ(summary().facts().at("status"), "open");
}

}  // namespace
}  // namespace tickrec::gateway::testing
