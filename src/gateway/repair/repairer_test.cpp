#include <gmock/gmock.h>

#include "gateway/repair/dispatcher.hpp"
#include "gateway/small_cluster.hpp"

namespace tickrec::gateway {
namespace {

using namespace protocol;
using ::testing::UnorderedElementsAre;

struct RepairerTest : testing::SmallCluster {
  void fill_disks() {
    for (const char* name : {"a", "b", "c", "d", "e", "f"}) {
      for (int i = 0; i < 50; ++i) store_history({name}, kBudgetBytes / 50);
    }
  }
  size_t copies_of(const Store& history) {
    Fetch fetch;
    fetch.add_ids(history.pieces().rbegin()->objects(0));
    return std::ranges::count_if(running, [&](const auto& process) {
      auto fetched = ask(fetch, process.first);
      return fetched && !fetched->objects(0).empty();
    });
  }

  double fullest_share_after_c() {
    double fullest = 0;
    auto status = ask(GetStatus());
    for (const RecorderStatus& recorder : status->recorders()) {
      const Usage& usage = recorder.usage();
      if (recorder.recorder().machine() > "c")
        fullest = std::max(fullest, 1.0 * usage.held_bytes() / usage.share_bytes());
    }
    return fullest;
  }
  uint64_t orders_given() {
    uint64_t orders = 0;
    for (const char* gateway : {"east", "west"}) {
      const GetStatus::Repair repair = ask(GetStatus(), gateway)->repair();
      orders += repair.done() + repair.failed();
    }
    return orders;
  }
};

TEST_F(RepairerTest, TwoGatewaysRepairEachMarkOnceAndDropTheSpareLater) {
  std::vector<std::string> marks(20);
  for (std::string& mark : marks) mark = save_mark({"a", "b", "c"});
  running.erase("a");
  universe.run_for(kGrace + 5s);
  for (const std::string& mark : marks) EXPECT_EQ(holders_of(mark).size(), 3);
  start_recorder("a");
  universe.run_for(kGrace + 5s);
  for (const std::string& mark : marks) EXPECT_EQ(holders_of(mark).size(), 3);
  EXPECT_GT(ask(GetStatus())->repair().spares_dropped() +
                ask(GetStatus(), "east")->repair().spares_dropped(),
            0);
}

TEST_F(RepairerTest, AFarSiteIsFilledAtHalfItsLinksSpeedOrMore) {
  constexpr size_t kMarks = 12;
  constexpr int kObjects = 80;
  constexpr size_t kObjectBytes = 250'000;
  constexpr uint64_t kLargeBudget = 2'000'000'000;
  universe.wires.sites = {{"d", "far"}, {"e", "far"}, {"f", "far"}};
  for (const char* name : {"a", "b", "c"}) start_recorder(name, "near", kLargeBudget);
  for (const char* name : {"d", "e", "f"}) start_recorder(name, "far", kLargeBudget);
  universe.run_for(kGrace);
  std::vector<std::string> marks;
  while (marks.size() < kMarks) {
    protocol::Keep keep = keep_of_new_mark();
    while (keep.objects_size() < kObjects) {
      const format::Object object(user.host().random.bytes(16) + Bytes(kObjectBytes, '.'));
      keep.add_objects(object.content());
      *keep.mutable_hold()->add_pieces() = format::pack(format::Piece::LOG, {}, {object}).piece;
    }
    for (const char* name : {"a", "b", "c"})
      ASSERT_EQ(ask(keep, name)->answer(), protocol::Keep::Reply::HELD);
    marks.push_back(to_hex(keep.hold().mark().id()));
  }
  const uint64_t& crossed = universe.wires.bytes_between_sites;
  const uint64_t all = kMarks * kObjects * kObjectBytes;
  universe.run_until([&] { return crossed > all / 50; }, 2 * kGrace);
  const os::Time began = universe.now();
  universe.run_until([&] { return crossed > all * 49 / 50; }, 1min);
  EXPECT_LT(universe.now() - began, 2 * universe.wires.far_link.time_per_byte * all);
  universe.run_for(5s);
  for (const std::string& mark : marks) EXPECT_EQ(holders_of(mark).size(), 4);
}

TEST_F(RepairerTest, ATargetThatIsBusyHoldsUpNoCopyToAnother) {
  constexpr size_t kMarks = 16;
  running.erase("west");
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) start_recorder(name, "", 2'000'000'000);
  universe.run_for(kGrace);
  std::vector<std::pair<os::Address, os::Address>> orders;  // From and to.
  for (auto& [address, receiver] : universe.wires.receivers) {
    receiver = [&, deliver = receiver](const auto& request, const auto& respond) {
      const auto order = request_in<CopyHolds>(request.payload);
      if (order) orders.emplace_back(request.to, order->to().address());
      if (order && orders.size() == 1)
        return held_back.push_back([=] { deliver(request, respond); });
      deliver(request, respond);
    };
  }
  for (size_t i = 0; i < kMarks; ++i) {
    Keep keep = keep_of_new_mark();
    keep.mutable_hold()->mutable_pieces()->rbegin()->set_bytes(20'000'000);  // It fills a window.
    for (const char* name : {"a", "b"}) ASSERT_EQ(ask(keep, name)->answer(), Keep::Reply::HELD);
  }
  ASSERT_TRUE(universe.run_until([&] { return !orders.empty(); }, 2 * kGrace));
  universe.run_for(3s);
  const size_t meanwhile = orders.size();
  deliver_held_back();
  ASSERT_EQ(orders.size(), kMarks);
  for (size_t i = 1; i < kMarks; ++i) {
    const bool had_to_wait =
        orders[i].first == orders[0].first || orders[i].second == orders[0].second;
    EXPECT_EQ(had_to_wait, i >= meanwhile) << i;
  }
}

TEST_F(RepairerTest, ARecorderTakesOneLargeCopyWhileItSendsAnother) {
  std::array<Recorder, 3> recorders;
  for (Recorder& recorder : recorders) recorder.id = user.host().random.id<RecorderId>();
  const auto& [a, b, c] = recorders;
  Dispatcher dispatcher(user.host());
  const auto order = dispatcher.give({&a, &b, 1, 20'000'000}, CopyHolds());
  EXPECT_TRUE(dispatcher.has_room({&b, &a, 2}));
  EXPECT_FALSE(dispatcher.has_room({&a, &c, 2}));
  EXPECT_FALSE(dispatcher.has_room({&c, &b, 2}));
}

TEST_F(RepairerTest, ARepairGoesElsewhereIfItsTargetCannotBeReached) {
  const std::string mark = save_mark({"a", "b"});
  for (const char* source : {"a", "b"}) {
    for (const char* target : {"c", "d", "e"}) universe.wires.cut(source, target);
  }
  universe.run_for(3 * kGrace);
  EXPECT_THAT(holders_of(mark), UnorderedElementsAre("a", "b", "f"));
}

TEST_F(RepairerTest, AnOldDiskIsMadeGoodSoonThoughTheGatewaysRestartWithIt) {
  const sim::Storage old_disk = universe.storage("a").copy();
  const std::string mark = save_mark({"a", "b", "c"});
  running.erase("a");
  universe.storage("a") = old_disk.copy();
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  start_recorder("a");
  universe.run_for(2 * kSettle);
  for (const char* destroyed : {"b", "c"}) running.erase(destroyed);
  universe.run_for(2 * kGrace);
  EXPECT_EQ(holders_of(mark).size(), 3);
}

TEST_F(RepairerTest, ALastCopyWaitsNeitherForNewGatewaysNorForRecordersThatHaveJustStarted) {
  std::vector<std::string> marks;
  for (int i = 0; i < 20; ++i) marks.push_back(save_mark({"a", "b", "c"}));
  universe.run_for(2 * kGrace);
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(kGrace / 2);
  for (const char* destroyed : {"b", "c"}) {
    running.erase(destroyed);
    universe.storage(destroyed) = {};
  }
  universe.run_for(kSilence);
  start_recorder("b");
  universe.run_for(2s);
  running.erase("a");
  universe.run_for(2 * kGrace);
  for (const std::string& mark : marks) EXPECT_EQ(holders_of(mark).size(), 3);
}

TEST_F(RepairerTest, EditsThatNobodyHasRoomForDoNotKeepTheirMarkShort) {
  const std::string mark = save_mark({"a", "b", "c"});
  auto edit = about<protocol::EditMark>(mark);
  (*edit.mutable_facts())["ticket"] = std::string(4000, 'x');
  int edits = 0;
  while (ask(edit)) ++edits;
  ASSERT_GT(edits, 100);
  universe.run_for(2 * kGrace);
  running.erase("a");
  universe.run_for(1min);
  EXPECT_EQ(holders_of(mark).size(), 3);
}

TEST_F(RepairerTest, AWideningThatFitsNowhereKeepsNoOtherHoldShort) {
  for (const char* name : {"d", "e", "f"}) start_recorder(name, "", 1'000'000);
  universe.run_for(kSettle);
  std::vector<std::string> marks;
  for (int i = 0; i < 8; ++i) {
    const Keep window = keep_of_new_mark();
    marks.push_back(to_hex(window.hold().mark().id()));
    for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(window, holder));
    for (const size_t bytes : {1000, 900'000}) {
      Keep widening = keep_of_new_mark(bytes);
      widening.mutable_hold()->set_purpose(format::Hold::WIDENED);
      *widening.mutable_hold()->mutable_mark() = window.hold().mark();
      *widening.mutable_hold()->mutable_session() = window.hold().session();
      for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(widening, holder));
    }
  }
  running.erase("a");
  universe.run_for(1min);
  for (const std::string& mark : marks) {
    const auto described = *ask(about<protocol::DescribeMark>(mark));
    for (const auto& hold : described.holds())
      EXPECT_EQ(hold.holders_size(), hold.bytes() < 900'000 ? 3 : 2);
  }
}

TEST_F(RepairerTest, NewGatewaysLeaveAHoldThatIsStillBeingMadeToItsMaker) {
  const Keep keep = keep_of_new_mark();
  for (const char* holder : {"a", "b"}) ASSERT_TRUE(ask(keep, holder));
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(kGrace / 2);
  ASSERT_TRUE(ask(keep, "c"));
  universe.run_for(2 * kGrace);
  EXPECT_EQ(orders_given(), 0);
}

TEST_F(RepairerTest, NewGatewaysGiveAMakerOnlyWhatIsLeftOfItsTime) {
  const std::string older = save_mark({"a", "b"});
  for (const char* gateway : {"east", "west"}) running.erase(gateway);
  universe.run_for(kGrace / 2);
  const std::string newer = save_mark({"a", "b"});
  universe.run_for(kGrace / 2);
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(2 * kSettle);
  EXPECT_EQ(holders_of(older).size(), 3);
  EXPECT_EQ(holders_of(newer).size(), 2);
  universe.run_for(2 * kSettle);
  EXPECT_EQ(holders_of(newer).size(), 3);
}

TEST_F(RepairerTest, AWipedDiskIsMadeGoodSoonThoughTheHoldIsNewAndSoAreTheGateways) {
  const std::string mark = save_mark({"a", "b", "c"});
  running.erase("a");
  universe.storage("a") = sim::Storage();
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  start_recorder("a");
  universe.run_for(3 * kSettle);
  EXPECT_EQ(holders_of(mark).size(), 3);
}

TEST_F(RepairerTest, LargeMarksAreBalancedWithoutCrowdingAnotherShareAndThenRest) {
  for (const char* name : {"e", "f"}) running.erase(name);
  for (int i = 0; i < 19; ++i) save_mark({"a", "b", "c"}, kBudgetBytes / 2 / 20);
  for (int tenth = 0; tenth < 600; ++tenth) {
    universe.run_for(100ms);
    ASSERT_LE(fullest_share_after_c(), 0.9);
  }
  EXPECT_GT(fullest_share_after_c(), 0.4);
  const uint64_t orders = orders_given();
  universe.run_for(3 * kGrace);
  EXPECT_EQ(orders_given(), orders);
}

TEST_F(RepairerTest, RottenHistoryIsCopiedAgainEvenOnFullDisks) {
  fill_disks();
  const Store history = store_history({"a", "b", "c"});
  ASSERT_EQ(universe.storage("a").rot(history.objects(2)), 1);
  ASSERT_EQ(copies_of(history), 2);
  universe.run_for(kGrace);
  EXPECT_EQ(copies_of(history), 3);
}

TEST_F(RepairerTest, HistoryThatAnOldDiskLacksIsCopiedAgain) {
  const sim::Storage old_disk = universe.storage("a").copy();
  const Store history = store_history({"a", "b", "c"});
  universe.run_for(1s);
  running.erase("a");
  universe.storage("a") = old_disk.copy();
  start_recorder("a");
  universe.run_for(kGrace);
  EXPECT_EQ(copies_of(history), 3);
}

TEST_F(RepairerTest, OnFullDisksOnlyALastCopyOfHistoryIsDoubledAndOnlyAfterALongSilence) {
  fill_disks();
  const Store history = store_history({"a", "b", "c"});
  universe.run_for(1s);
  running.erase("a");
  universe.run_for(kLongSilence + kGrace);
  EXPECT_EQ(copies_of(history), 2);
  running.erase("b");
  universe.run_for(kLongSilence - kGrace);
  EXPECT_EQ(copies_of(history), 1);
  universe.run_for(2 * kGrace);
  EXPECT_EQ(copies_of(history), 2);
}

TEST_F(RepairerTest, HistoryThatIsEvictedAsSoonAsItIsCopiedIsNotCopiedAgain) {
  store_history({"a"}, kBudgetBytes / 4);
  universe.run_for(1min);
  for (uint64_t sent = 0; sent < kBudgetBytes; sent += kBudgetBytes / 50)
    store_history({"b", "c", "d", "e", "f"}, kBudgetBytes / 50);
  Drain drain;
  drain.set_recorder("a");
  drain.set_change(Drain::START);
  ASSERT_TRUE(ask(drain));
  universe.run_for(3 * kGrace);
  drain.set_change(Drain::NONE);
  EXPECT_TRUE(ask(drain)->safe_to_stop());
  EXPECT_GT(orders_given(), 0);
  EXPECT_LE(orders_given(), 4) << "each gateway gives one for it, and one for the drain's own fact";
}

TEST_F(RepairerTest, ADrainLeavesThreeCopiesOfHistoryEvenOnFullDisks) {
  fill_disks();
  const Store history = store_history({"a", "b", "c"});
  Drain drain;
  drain.set_recorder("a");
  drain.set_change(Drain::START);
  ASSERT_TRUE(ask(drain));
  universe.run_for(3 * kGrace);
  running.erase("a");
  EXPECT_EQ(copies_of(history), 3);
}

}  // namespace
}  // namespace tickrec::gateway
