#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"

namespace tickrec::gateway {
namespace {

using namespace protocol;
using ::testing::HasSubstr;

struct OldReleasesTest : testing::SmallCluster {
  void age() { universe.run_for(2 * kTombstoneRecency + 1min); }
  void restart_gateways() {
    for (const char* name : {"east", "west"}) start_gateway(name);
  }
  std::string old_release() {
    const std::string mark = save_mark({"a", "b", "c"});
    universe.run_for(2s);  // Until all holders have reported, a release brings in stand-ins.
    EXPECT_TRUE(release(mark));
    EXPECT_EQ(machines_with_tombstone(mark).size(), 3);
    age();
    return mark;
  }
  std::vector<std::string> machines_with_tombstone(const std::string& mark) {
    ListTombstones request;
    request.add_marks(from_hex(mark));
    std::vector<std::string> machines;
    for (const char* name : {"a", "b", "c", "d", "e", "f"}) {
      auto found = ask(request, name);
      if (found && found->tombstones_size() > 0) machines.emplace_back(name);
    }
    return machines;
  }
  uint64_t marks_listed() {
    auto listed = ask(SearchMarks());
    return listed ? listed->total() : 0;
  }
};

TEST_F(OldReleasesTest, AreForgottenAndStillAnsweredFor) {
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
  age();
  EXPECT_EQ(machines_with_tombstone(mark).size(), 3);
}

TEST_F(OldReleasesTest, AreListedInPagesAfterTheRecentOnes) {
  std::multiset<std::string> released;
  for (int i = 0; i < 25; ++i) {
    if (i == 20) age();
    EXPECT_TRUE(release(*released.insert(save_mark({"a", "b", "c"}))));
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

TEST_F(OldReleasesTest, AreRepaired) {
  const std::string mark = old_release();
  running.erase("a");
  universe.run_for(1min);
  EXPECT_EQ(machines_with_tombstone(mark).size(), 2) << "a reboot should cost no spare";
  universe.run_for(kTombstoneRecency);
  EXPECT_EQ(machines_with_tombstone(mark).size(), 3);
}

TEST_F(OldReleasesTest, LeaveADrainedRecorderBeforeItMayStop) {
  const std::string mark = old_release();
  Drain drain;
  drain.set_recorder("a");
  drain.set_change(Drain::START);
  while (!ask(drain)->safe_to_stop()) {
    drain.set_change(Drain::NONE);
    universe.run_for(100ms);
  }
  running.erase("a");
  EXPECT_EQ(machines_with_tombstone(mark).size(), 3);
}

TEST_F(OldReleasesTest, ThatHaveJustBeenMovedWinOverABackupThatIsStarted) {
  const std::string mark = save_mark({"a", "b", "c"});
  Append moved;
  moved.set_old(true);
  moved.add_tombstones()->set_mark(from_hex(mark));
  for (const char* name : {"a", "b", "c", "east", "west"}) running.erase(name);
  sim::Process server(universe, "elsewhere");
  for (const char* to : {"d:1", "e:1", "f:1"}) server.run(call(server.host(), to, moved, 1s));
  for (const char* name : {"a", "b", "c"}) start_recorder(name);
  restart_gateways();
  universe.run_for(5s);
  EXPECT_EQ(marks_listed(), 0);
}

TEST_F(OldReleasesTest, WinOverAllHoldersComingBackToNewGateways) {
  start_seventh_recorder();
  const std::string mark = save_mark({"a", "b", "c"});
  const std::string other = save_mark({"a", "b", "c"});
  universe.run_for(2s);
  for (const char* name : {"a", "b", "c"}) running.erase(name);
  universe.run_for(10s);
  ASSERT_TRUE(release(mark));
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

TEST_F(OldReleasesTest, WithholdAStaleMarkWhileTheirRecordersAreDown) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(2s);
  running.erase("a");
  universe.run_for(5s);
  ASSERT_TRUE(release(mark));
  age();
  restart_gateways();
  universe.run_for(1min);
  const std::vector<std::string> keepers = machines_with_tombstone(mark);
  for (const std::string& name : keepers) running.erase(name);
  start_recorder("a");
  universe.run_for(1min);
  EXPECT_EQ(marks_listed(), 0);
  start_recorder(keepers.front());
  universe.run_for(10s);
  EXPECT_TRUE(ask(about<ListHolds>(from_hex(mark)), "a")->holds().empty());
}

}  // namespace
}  // namespace tickrec::gateway
