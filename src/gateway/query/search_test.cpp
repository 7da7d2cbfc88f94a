#include "gateway/query/search.hpp"

#include <gmock/gmock.h>

#include "base/prefix.hpp"
#include "gateway/fake_fleet.hpp"

namespace tickrec::gateway {
namespace {

using namespace testing;

struct SearchTest : ::testing::Test, FakeFleet {
  SearchTest() {
    add_recorders(4);
    report();  // Marks count as new only after two reports.
  }
  protocol::SearchMarks::Reply run() {
    Now now{universe.now()};
    now.ledger.set_unix_ms(10'000);
    return search(index, request, now);
  }
  void add_at(int64_t unix_ms, const std::string& tester = "") {
    format::Hold hold = fake_hold(random, fake_session(random));
    hold.mutable_mark()->set_made_unix_ms(unix_ms);
    hold.mutable_mark()->set_tester(tester);
    put(hold, {0, 1, 2});
  }

  protocol::SearchMarks request;
  protocol::MarkFilter& filter = *request.mutable_filter();
};

TEST_F(SearchTest, PagesRepeatAndSkipNothingWhileMarksArrive) {
  for (int i = 0; i < 25; ++i) add_at(i / 4);
  request.set_limit(10);
  std::multiset<Bytes> seen;
  int64_t previous = INT64_MAX;
  do {
    const protocol::SearchMarks::Reply page = run();
    for (const protocol::MarkSummary& summary : page.marks()) {
      EXPECT_LE(summary.mark().made_unix_ms(),
                std::exchange(previous, summary.mark().made_unix_ms()));
      seen.insert(summary.mark().id());
    }
    request.set_after(page.next());
    add_at(9000);
  } while (!request.after().empty());
  EXPECT_EQ(seen.size(), 25);
  EXPECT_EQ(std::set(seen.begin(), seen.end()).size(), 25);
}

TEST_F(SearchTest, PagesDoNotSkipAMarkThatIsReleasedMeanwhile) {
  for (const int64_t unix_ms : {1, 2, 3}) add_at(unix_ms);
  for (const auto state : {protocol::MarkSummary::HELD, protocol::MarkSummary::RELEASED})
    filter.add_states(state);
  request.set_limit(1);
  request.set_after(run().next());
  ledger::BinRow bin;
  bin.mutable_released()->set_unix_ms(9000);
  index.hear_row(ledger::bin_key(MarkId(run().marks(0).mark().id())), bin.SerializeAsString());
  request.set_limit(10);
  EXPECT_EQ(run().marks_size(), 2);
}

TEST_F(SearchTest, WordsAreFoundInEditsButNotInWhatWorkersSay) {
  const format::Hold hold = new_mark({0, 1, 2});
  edit(hold, "proof", "verified");
  edit(hold, "status", "reopened");
  filter.set_text("reopened");
  EXPECT_EQ(run().total(), 1);
  filter.set_text("verified");
  EXPECT_EQ(run().total(), 0);
}

TEST_F(SearchTest, ShortWithoutTakesAnyNameOfARecorderAndNamesOthers) {
  const format::Hold hold = new_mark({0, 1, 2});
  filter.add_short_without(mark_of(hold).holders().front()->info.address());
  EXPECT_EQ(run().total(), 1);
  filter.set_short_without(0, "mistyped");
  EXPECT_THAT(run().unknown_recorders(), ::testing::ElementsAre("mistyped"));
}

TEST_F(SearchTest, AHoldersHostMayBeAnIpv6AddressWithOrWithoutBrackets) {
  recorders[0].info.set_address("[::1]:7410");
  new_mark({0, 1, 2});
  for (const char* name : {"::1", "[::1]", "[::1]:7410"}) {
    filter.set_holder(name);
    EXPECT_EQ(run().total(), 1) << name;
  }
}

TEST_F(SearchTest, EveryConditionMustHold) {
  new_mark({0, 1, 2}, "Enemies stopped taking DAMAGE");
  new_mark({1, 2, 3}, "damage numbers flicker");
  filter.set_text("Damage");
  EXPECT_EQ(run().total(), 2);
  filter.set_text("damage  enemies");
  EXPECT_EQ(run().total(), 1);
  filter.set_holder("m3");
  EXPECT_EQ(run().total(), 0);
}

TEST_F(SearchTest, FindsTheMarksThatWouldLackACopyWithoutSomeMachines) {
  new_mark({0, 1, 2}, "just enough");
  new_mark({0, 1, 2, 3}, "one to spare");
  new_mark({1, 2}, "short already");
  filter.add_short_without("none");
  EXPECT_EQ(run().total(), 1);
  filter.add_short_without("m0");
  EXPECT_EQ(run().total(), 2);
  filter.add_short_without("m3");
  EXPECT_EQ(run().total(), 3);
}

TEST_F(SearchTest, WordsMatchInAnyScriptsCaseAndIdsByTheirStart) {
  new_mark({0, 1, 2}, "Überhitzt: ВРАГИ on the Straße");
  new_mark({0, 1, 2}, "another");
  for (const char* text : {"überhitzt", "U\u0308berhitzt", "враги", "STRASSE"}) {
    filter.set_text(text);
    EXPECT_EQ(run().total(), 1) << text;
  }
  request.set_limit(1);
  const format::MarkInfo mark = run().marks(0).mark();
  for (const std::string& id : {to_hex(mark.id()), to_hex(mark.session())}) {
    filter.set_text(id.substr(0, 10));
    ASSERT_EQ(run().total(), 1);
    EXPECT_EQ(run().marks(0).mark().id(), mark.id());
    filter.set_text(id.substr(0, 4));
    EXPECT_EQ(run().total(), 0);
  }
}

TEST_F(SearchTest, AgesAndUsage) {
  add_at(1000, "ana");
  add_at(2000, "ana");
  add_at(3000, "bo");
  add_at(20'000, "a clock that is ahead");
  filter.set_older_than_ms(7000);
  request.set_usage(true);
  const protocol::SearchMarks::Reply reply = run();
  ASSERT_EQ(reply.usage_size(), 2);
  EXPECT_EQ(reply.usage(0).owner(), "ana");
  EXPECT_EQ(reply.usage(0).bytes(), 200);
}

TEST_F(SearchTest, SessionsComeNewestFirstWithOrWithoutAFilter) {
  for (int64_t start = 0; start < 10; ++start) {
    format::SessionInfo session = fake_session(random);
    session.set_started_unix_ms(start);
    for (const size_t holder : {0, 1}) recorders[holder].add(session, {}, start % 2 == 1);
  }
  report();
  const auto starts = [&](const char* text, bool live) {
    protocol::SearchSessions sessions;
    sessions.set_text(text);
    sessions.set_live(live);
    sessions.set_limit(4);
    std::string listed;
    do {
      const protocol::SearchSessions::Reply page = search(index, sessions);
      for (const auto& found : page.sessions())
        listed += std::to_string(found.session().started_unix_ms());
      sessions.set_after(page.next());
    } while (!sessions.after().empty());
    return listed;
  };
  EXPECT_EQ(starts("", false), "9876543210");
  EXPECT_EQ(starts("DUNE", false), "9876543210");
  EXPECT_EQ(starts("", true), "97531");
  EXPECT_EQ(starts("swamp", false), "");
}

TEST_F(SearchTest, APrefixFindsOneMarkOrSaysWhyNot) {
  for (const char* id : {"ab100000000000000000", "ab2fffffffffffffffff"}) {
    format::Hold hold = fake_hold(random, fake_session(random));
    hold.mutable_mark()->set_id(from_hex(id));
    put(hold, {0, 1, 2});
  }
  const auto find = [&](const char* hex) { return index.marks().find(Prefix<MarkId>(hex)); };
  EXPECT_EQ(find("AB2")->id.hex(), "ab2fffffffffffffffff");
  EXPECT_EQ(find("ab3"), nullptr);
  for (const char* bad : {"ab", "", "abg", "ab1000000000000000000"})
    EXPECT_THROW(find(bad), Error) << bad;
}

}  // namespace
}  // namespace tickrec::gateway
