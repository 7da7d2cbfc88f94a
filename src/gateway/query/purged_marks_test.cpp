#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"

namespace tickrec::gateway {
namespace {

using namespace protocol;
using ::testing::HasSubstr;

struct PurgedMarks : testing::SmallCluster {
  void age() { universe.run_for(2 * kTombstoneRecency + 1min); }
  void restart_gateways() {
    for (const char* name : {"east", "west"}) start_gateway(name);
  }
  bool purge(const std::string& mark) { return static_cast<bool>(release(mark, Purging::kNow)); }
  std::string old_release() {
    const std::string mark = save_mark({"a", "b", "c"});
    EXPECT_TRUE(purge(mark));
    age();
    return mark;
  }
  uint64_t marks_listed() {
    auto listed = ask(SearchMarks());
    return listed ? listed->total() : 0;
  }
};

TEST_F(PurgedMarks, AreForgottenAndStillAnsweredFor) {
  const std::string mark = old_release();
  for (const bool restart : {false, true}) {
    if (restart) restart_gateways();
    universe.run_for(10s);
    SearchMarks with_note;  // Which only the index can answer.
    with_note.mutable_filter()->add_states(MarkSummary::RELEASED);
    with_note.mutable_filter()->set_older_than_ms(1);
    EXPECT_EQ(ask(with_note)->total(), 0);
    EXPECT_EQ(ask(GetStatus())->marks().at(MarkSummary::RELEASED), 1);
    EXPECT_EQ(ask(about<DescribeMark>(mark.substr(0, 6)))->summary().release().by(), "desk");
    EXPECT_THAT(ask(about<LocateMark>(mark)).error().what(), HasSubstr("was released by desk"));
  }
}

TEST_F(PurgedMarks, AreListedInPagesAfterTheRecentOnes) {
  std::multiset<std::string> released;
  for (int i = 0; i < 25; ++i) {
    if (i == 20) age();
    EXPECT_TRUE(purge(*released.insert(save_mark({"a", "b", "c"}))));
  }
  SearchMarks search;
  search.mutable_filter()->add_states(MarkSummary::RELEASED);
  search.set_limit(4);
  std::multiset<std::string> listed;
  do {
    auto page = ask(search);
    EXPECT_EQ(page->total(), 25);
    for (const MarkSummary& summary : page->marks()) listed.insert(to_hex(summary.mark().id()));
    search.set_after(page->next());
  } while (!search.after().empty());
  EXPECT_EQ(listed, released);
}

TEST_F(PurgedMarks, AreListedWithNoQuorumInAnAnswerThatSaysSo) {
  const std::string mark = old_release();
  SearchMarks search;
  search.mutable_filter()->add_states(MarkSummary::RELEASED);
  search.set_limit(4);
  for (const auto& silent : {std::array{"a", "b", "c"}, std::array{"d", "e", "f"}}) {
    for (const char* name : silent) universe.wires.isolate(name);
    for (int look = 0; look < 20; ++look, universe.run_for(1s)) {
      auto page = ask(search);
      ASSERT_TRUE(page) << look << ": " << page.error().what();
      EXPECT_FALSE(page->as_of().confirmed());
      ASSERT_EQ(page->marks_size(), 1);
      EXPECT_EQ(to_hex(page->marks(0).mark().id()), mark);
    }
    for (const char* name : silent) universe.wires.rejoin(name);
    universe.run_for(30s);
  }
}

TEST_F(PurgedMarks, WinOverAllHoldersComingBackToNewGateways) {
  grow_to_nine();
  const std::string mark = save_mark({"a", "b", "c"});
  const std::string other = save_mark({"a", "b", "c"});
  universe.run_for(2s);
  for (const char* name : {"a", "b", "c"}) running.erase(name);
  universe.run_for(10s);
  ASSERT_TRUE(purge(mark));
  age();
  restart_gateways();
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) start_recorder(name);
  for (int look = 0; look < 500; ++look) {
    ASSERT_LE(marks_listed(), 1);
    auto held = ask(about<ListHolds>(from_hex(mark)), "a");
    ASSERT_TRUE(!held || held->holds().empty());
    universe.run_for(10ms);
  }
  EXPECT_EQ(holders_of(other).size(), 3);
}

TEST_F(PurgedMarks, WinOverABackupOnceEveryHolderThatKnewIsGone) {
  const std::string mark = save_mark({"a", "b", "c"});
  sim::Storage backup = universe.storage("a").copy();
  ASSERT_TRUE(purge(mark));
  stop_one_by_one({"a", "b", "c"});
  age();
  restart_gateways();
  universe.storage("a") = std::move(backup);
  start_recorder("a");
  for (int look = 0; look < 1000; ++look, universe.run_for(10ms)) ASSERT_EQ(marks_listed(), 0);
  EXPECT_TRUE(ask(about<ListHolds>(from_hex(mark)), "a")->holds().empty());
}

}  // namespace
}  // namespace tickrec::gateway
