// A recorder's report may be older than a purge. No confirmed answer shows that mark (rule 31).
#include "gateway/small_cluster.hpp"

namespace tickrec::gateway::testing {
namespace {

struct LateReports : SmallCluster {
  format::Hold new_hold() { return keep_of_new_mark().hold(); }

  void purge(const format::Hold& hold) {
    ledger::Client client(server.host(), [] { return std::vector<os::Address>{"a:1"}; });
    ledger::Change change;
    change.mutable_release()->add_marks(hold.mark().id());
    change.mutable_release()->set_purge(true);
    server.run(client.change(change.SerializeAsString()));
  }
  os::Task<> report() {
    const protocol::Inventory inventory = late.take_inventory();
    co_await protocol::call(server.host(), "west:1", inventory, 2s);
  }
  // From then on, what it reports looks new.
  void introduce_late_recorder() {
    for (int reports = 0; reports < 3; ++reports) server.run(report());
  }
  os::Task<> report_one_by_one(std::vector<format::Hold> holds) {
    for (const format::Hold& hold : holds) {
      late.add(hold).set_second_hand(true);
      co_await report();
    }
  }
  protocol::SearchMarks::Reply list() {
    protocol::SearchMarks search;
    search.set_limit(100);
    return *ask(search);
  }
  void expect_confirmed_list_of(int marks) {
    const protocol::SearchMarks::Reply listed = list();
    EXPECT_TRUE(listed.as_of().confirmed());
    EXPECT_EQ(listed.marks_size(), marks);
  }

  sim::Process server{universe, "late"};
  FakeRecorder late{server.host().random, "late"};
};

TEST_F(LateReports, OfAMarkThatWasPurgedBeforeTheGatewayStarted) {
  const format::Hold hold = new_hold();
  purge(hold);
  start_gateway("west");
  universe.run_for(2 * kSettle);
  introduce_late_recorder();
  late.add(hold);
  server.run(report());
  expect_confirmed_list_of(0);
}

TEST_F(LateReports, ThatCannotBeCheckedLeaveAListWithNoAge) {
  const format::Hold hold = new_hold();
  purge(hold);
  start_gateway("west");
  universe.run_for(1min);
  introduce_late_recorder();
  expect_confirmed_list_of(0);
  cut({"west"}, {"a", "b", "c", "d", "e", "f"});
  EXPECT_TRUE(list().as_of().has_stale_ms());
  late.add(hold);
  server.run(report());
  const protocol::SearchMarks::Reply listed = list();
  EXPECT_TRUE(listed.marks().empty() || !listed.as_of().has_stale_ms());
}

TEST_F(LateReports, OfAMarkThatWasPurgedBeforeItHadARow) {
  const format::Hold hold = new_hold();
  introduce_late_recorder();
  late.add(hold);
  server.run(report());
  expect_confirmed_list_of(1);
  purge(hold);
  expect_confirmed_list_of(0);
}

TEST_F(LateReports, ThatArriveWhileAListIsBeingConfirmed) {
  std::vector<format::Hold> holds;
  while (holds.size() < 60) purge(holds.emplace_back(new_hold()));
  introduce_late_recorder();
  os::Scope reporting(server.host().loop);
  reporting.spawn(report_one_by_one(holds));
  for (size_t lists = 0; lists < holds.size() && reporting.size() > 0; ++lists) {
    const protocol::SearchMarks::Reply listed = list();
    EXPECT_TRUE(listed.marks().empty() ||
                (!listed.as_of().confirmed() && !listed.as_of().has_stale_ms()));
  }
  expect_confirmed_list_of(0);
}

}  // namespace
}  // namespace tickrec::gateway::testing
