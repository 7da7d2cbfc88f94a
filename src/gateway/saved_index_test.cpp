// Gateways that restart on the index that they saved, and keep no mark in memory.
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"

namespace tickrec::gateway {
namespace {

using namespace protocol;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::SizeIs;

constexpr auto kTimeToSave = 6s;
// After this, a recorder does not repeat a hold for its age.
constexpr auto kTimeToGrowOld = 2min;

struct SavedIndexTest : testing::SmallCluster {
  SavedIndexTest() : SmallCluster("/gateway") {
    gateway_memory = {.marks = 0, .sessions = 0, .card_bytes = 0, .page_bytes = 0};
    restart_west();
    for (int count = 0; count < 100; ++count) marks.push_back(save_mark({"a", "b", "c"}));
    store_history({"d", "e", "f"});
    universe.run_for(kTimeToGrowOld);
  }

  // It counts what the new process hears.
  void restart_west() {
    start_gateway("west");
    listings = holds_heard = 0;
    auto& receiver = universe.wires.receivers.at("west:1");
    receiver = [this, deliver = receiver](const auto& request, const auto& respond) {
      if (const auto inventory = request_in<Inventory>(request.payload)) {
        listings += inventory->first() ? 1 : 0;
        holds_heard += inventory->holds_size();
      }
      deliver(request, respond);
    };
    universe.run_for(kSettle);
  }

  // All that it says of marks and sessions, once that is confirmed. What only a silent recorder has
  // is as each gateway last heard it, and is left out.
  std::vector<Bytes> view_of(const std::string& gateway) {
    SearchMarks search;
    search.set_limit(1000);
    for (const auto state : {MarkSummary::HELD, MarkSummary::SHORT, MarkSummary::UNREACHABLE,
                             MarkSummary::LOST, MarkSummary::RELEASED})
      search.mutable_filter()->add_states(state);
    auto found = ask(search, gateway);
    if (!found || !found->as_of().confirmed()) return {};
    std::vector<Bytes> view;
    for (MarkSummary& mark : *found->mutable_marks()) {
      const std::map<std::string, std::string> facts(mark.facts().begin(), mark.facts().end());
      for (const auto& [key, value] : facts) view.push_back(key + value);
      mark.clear_facts();
      if (mark.state() == MarkSummary::RELEASED && mark.holders().empty()) continue;
      view.push_back(mark.SerializeAsString());
    }
    SearchSessions sessions;
    sessions.set_limit(1000);
    auto listed = ask(sessions, gateway);
    if (!listed) return {};
    for (const SessionSummary& session : listed->sessions()) {
      if (!session.recorders().empty()) view.push_back(session.SerializeAsString());
    }
    return view;
  }
  void expect_the_same_views() {
    const std::vector<Bytes> east = view_of("east");
    EXPECT_GT(east.size(), 100);
    EXPECT_THAT(view_of("west"), ::testing::ContainerEq(east));
  }
  uint64_t orders_of_west() {
    const GetStatus::Repair repair = ask(GetStatus())->repair();
    return repair.done() + repair.failed() + repair.running();
  }
  void change_much_at_east() {
    auto edit = about<EditMark>(marks[0]);
    (*edit.mutable_facts())["owner"] = "ana";
    ASSERT_TRUE(ask(edit, "east"));
    for (const bool purges : {false, true}) {
      ReleaseMarks release;
      release.set_purge(purges);
      release.add_marks(marks[purges ? 1 : 2]);
      ASSERT_TRUE(ask(release, "east"));
    }
    save_mark({"d", "e", "f"});
    store_history({"a", "b", "c"});
    universe.run_for(kSettle);
  }

  std::vector<std::string> marks;
  sim::Storage& disk = universe.storage("west");
  int listings = 0;
  int holds_heard = 0;
};

TEST_F(SavedIndexTest, ARestartHearsOnlyWhatIsNew) {
  running.erase("west");
  change_much_at_east();
  restart_west();
  EXPECT_EQ(listings, 0);
  EXPECT_LT(holds_heard, 10);
  expect_the_same_views();
}

TEST_F(SavedIndexTest, AnOldOneCatchesUpAndOrdersNoRepair) {
  const sim::Storage old = disk.copy();
  change_much_at_east();
  running.erase("a");
  universe.run_for(kTimeToGrowOld);
  ASSERT_THAT(holders_of(marks[5]), SizeIs(3));
  running.erase("west");
  disk = old.copy();
  restart_west();
  universe.run_for(2 * kGrace);
  EXPECT_EQ(listings, 0);
  expect_the_same_views();
  EXPECT_EQ(orders_of_west(), 0);
}

TEST_F(SavedIndexTest, ARecorderThatLostItsCopiesMeanwhileIsRepaired) {
  for (const char* name : {"east", "west", "a"}) running.erase(name);
  universe.storage("a") = {};
  start_recorder("a");
  restart_west();
  universe.run_for(2 * kGrace);
  EXPECT_EQ(ask(GetStatus())->marks().at(MarkSummary::HELD), marks.size());
  EXPECT_GE(orders_of_west(), marks.size());
}

TEST_F(SavedIndexTest, MarksOnDiskAreRepairedWhenTheirRecorderGoes) {
  for (const char* name : {"east", "a"}) running.erase(name);
  universe.run_for(kSettle + kSilence);
  EXPECT_EQ(ask(GetStatus())->marks().at(MarkSummary::SHORT), marks.size());
  universe.run_for(2 * kGrace);
  EXPECT_EQ(ask(GetStatus())->marks().at(MarkSummary::HELD), marks.size());
}

TEST_F(SavedIndexTest, DamageOnlyDelaysTheRightAnswer) {
  const std::vector<Bytes> right = view_of("east");
  const sim::Storage whole = disk.copy();
  int rebuilds = 0;
  const uint64_t size = whole.names.at("/gateway/index-pages")->cached.size;
  for (uint64_t offset = 100; offset < size; offset += 5 * cache::PageFile::kPageBytes) {
    running.erase("west");
    disk = whole.copy();
    restart_west();
    disk.names.at("/gateway/index-pages")->cached.write(offset, "?");
    const auto listings_before = listings;
    EXPECT_TRUE(view_of("west") == right);
    rebuilds += listings > listings_before ? 1 : 0;
    universe.run_for(kSettle);
    EXPECT_TRUE(view_of("west") == right);
    EXPECT_EQ(orders_of_west(), 0);
  }
  EXPECT_GT(rebuilds, 0);
}

TEST_F(SavedIndexTest, OnAFullDiskItAnswersAndSaysSo) {
  disk.capacity_bytes = 0;
  change_much_at_east();
  universe.run_for(kTimeToSave);
  expect_the_same_views();
  EXPECT_THAT(ask(GetStatus())->warnings(), Contains(HasSubstr("cannot save its index")));
  restart_west();
  expect_the_same_views();
}

TEST_F(SavedIndexTest, AnotherGatewaysIsIgnored) {
  running.erase("west");
  disk = universe.storage("east").copy();
  restart_west();
  EXPECT_GE(listings, 6);
  expect_the_same_views();
}

TEST_F(SavedIndexTest, AClusterThatWasWipedGetsNoneOfItsMarks) {
  running.clear();
  for (const char* name : {"a", "b", "c", "d", "e", "f", "east"}) universe.storage(name) = {};
  for (auto* names : {&disk.names, &disk.durable_names}) names->erase("/gateway/ledger-note");
  start_gateway("east");
  restart_west();
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) start_recorder(name);
  universe.run_for(2 * kGrace);
  for (const char* gateway : {"east", "west"}) {
    auto status = ask(GetStatus(), gateway);
    EXPECT_TRUE(status->as_of().confirmed());
    EXPECT_EQ(status->recorders_size(), 6);
    for (const auto& [state, count] : status->marks()) EXPECT_EQ(count, 0) << state;
  }
}

}  // namespace
}  // namespace tickrec::gateway
