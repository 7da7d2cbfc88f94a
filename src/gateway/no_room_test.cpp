// When released marks leave no room, none is purged, and the operator is told how to make some.
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"

namespace tickrec::gateway::testing {
namespace {

using protocol::Drain;
using Reply = protocol::Keep::Reply;
using ::testing::AllOf;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr const char* kRemedy = "'tickrec release --now --state released'";
constexpr size_t kMarkBytes = 500'000;

struct NoRoom : SmallCluster {
  // With released marks that are down to two copies, so that no holder can give one up.
  void fill_bins_of(std::vector<std::string> names) {
    sim::Process server(universe, "elsewhere");
    const auto call = [&](const std::string& name, const auto& request) {
      return server.run(protocol::call(server.host(), name + ":1", request, 10s));
    };
    for (;;) {
      std::map<std::string, uint64_t> room_bytes;
      for (const std::string& name : names)
        room_bytes[name] = call(name, protocol::WhichHolds()).usage().room_for_bin_bytes();
      std::ranges::sort(names, std::greater(), [&](const auto& name) { return room_bytes[name]; });
      if (room_bytes[names[1]] < kMarkBytes * 11 / 10) break;
      protocol::Keep keep = keep_of_new_mark(kMarkBytes);
      keep.set_repair(true);
      for (const int i : {0, 1}) ASSERT_EQ(call(names[i], keep).answer(), Reply::HELD);
      binned.push_back(to_hex(keep.hold().mark().id()));
    }
    universe.run_for(1s);
  }
  void release_binned(Purging purging = Purging::kLater) {
    for (const std::string& mark : binned) ASSERT_TRUE(release(mark, purging));
  }
  Drain::Reply drain(Drain::Change change = Drain::NONE) {
    Drain request;
    request.set_recorder("a:1");
    request.set_change(change);
    return *ask(request);
  }
  std::vector<std::string> warnings() {
    auto status = ask(protocol::GetStatus());
    return {status->warnings().begin(), status->warnings().end()};
  }
  void expect_bin_whole() {
    for (const std::string& mark : binned) EXPECT_GE(holders_of(mark).size(), 2U);
  }

  std::vector<std::string> binned;
};

TEST_F(NoRoom, ADrainSaysSoAtOnceAndEndsOnceTheBinIsEmptied) {
  save_mark({"a", "b", "c"}, 3 * kMarkBytes);
  fill_bins_of({"b", "c", "d", "e", "f"});
  release_binned();
  drain(Drain::START);
  universe.run_for(6s);
  EXPECT_EQ(drain().marks_without_room(), 1U);
  EXPECT_THAT(warnings(), Contains(AllOf(HasSubstr("no room"), HasSubstr(kRemedy))));
  universe.run_for(2min);
  EXPECT_FALSE(drain().safe_to_stop());
  EXPECT_EQ(drain().marks_without_room(), 1U);
  expect_bin_whole();

  release_binned(Purging::kNow);
  universe.run_for(kGrace);
  EXPECT_TRUE(drain().safe_to_stop());
  EXPECT_THAT(warnings(), Not(Contains(HasSubstr("no room"))));
}

TEST_F(NoRoom, StatusSaysHowToEmptyABinThatALoweredBudgetCannotHold) {
  fill_bins_of({"a", "b", "c", "d", "e", "f"});
  release_binned();
  EXPECT_THAT(warnings(), Not(Contains(HasSubstr(kRemedy))));
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) {
    start_recorder(name, "", kBudgetBytes / 5);
    universe.run_for(kSettle);
  }
  EXPECT_THAT(warnings(), Contains(AllOf(HasSubstr("a:1"), HasSubstr(kRemedy))));
  universe.run_for(1min);
  expect_bin_whole();

  release_binned(Purging::kNow);
  universe.run_for(kGrace);
  EXPECT_THAT(warnings(), ::testing::IsEmpty());
  store_history({"a", "b", "c"});
  save_mark({"d", "e", "f"});
}

TEST_F(NoRoom, AFullThirdZoneStopsNoMoveAndIsSeldomAsked) {
  for (const char* name : {"a", "b", "c"}) start_recorder(name, "north");
  for (const char* name : {"d", "e"}) start_recorder(name, "south");
  start_recorder("f", "east", 1'000'000);
  universe.run_for(kGrace);
  for (int i = 0; i < 60; ++i) save_mark({"a", "d", "e"}, 120'000);
  universe.run_for(1min);
  const uint64_t failed = ask(protocol::GetStatus())->repair().failed();
  universe.run_for(1min);
  EXPECT_LT(ask(protocol::GetStatus())->repair().failed() - failed, 200U);

  start_recorder("a", "north", 3'000'000);
  universe.run_for(2min);
  EXPECT_THAT(warnings(), Not(Contains(HasSubstr("over its budget"))));
}

TEST_F(NoRoom, AFullThirdZoneIsNoReasonToAdviseAPurgeWhenAHolderReboots) {
  for (const char* name : {"a", "b", "c"}) start_recorder(name, "north");
  for (const char* name : {"d", "e"}) start_recorder(name, "south");
  start_recorder("f", "east", 1'000'000);
  universe.run_for(kGrace);
  for (int i = 0; i < 5; ++i) save_mark({"a", "d", "e"}, 2 * kMarkBytes);
  universe.run_for(5min);
  running.erase("a");
  for (int i = 0; i < 100; ++i) {
    universe.run_for(200ms);
    ASSERT_THAT(warnings(), Not(Contains(HasSubstr("no room"))));
  }
}

TEST_F(NoRoom, LargeReleasedMarksThatFitNowhereHoldUpNoSmallOnes) {
  for (const char* name : {"d", "e", "f"}) start_recorder(name, "", 1'000'000);
  for (const char* name : {"a", "b", "c"}) start_recorder(name, "", 200'000'000);
  universe.run_for(kGrace);
  std::vector<std::string> small;
  while (binned.size() < 60) binned.push_back(save_mark({"a", "b", "c"}, 2 * kMarkBytes));
  while (small.size() < 40) small.push_back(binned.emplace_back(save_mark({"a", "b", "c"})));
  universe.run_for(kGrace);
  release_binned();
  drain(Drain::START);
  universe.run_for(10s);
  for (const std::string& mark : small)
    EXPECT_THAT(holders_of(mark), Contains(::testing::AnyOf("d", "e", "f")));
}

// The new gateway knows the recorder only from the ledger.
TEST_F(NoRoom, ADrainDoesNotForgetASilentRecordersLastCopyOfAReleasedMark) {
  grow_to_nine();
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  ASSERT_TRUE(release(mark));
  // As if b and c had thinned their bins.
  cut({"a"}, {"b", "c", "d", "e", "f", "g", "h", "i"});
  for (const char* name : {"b", "c"}) running.erase(name);
  for (const char* name : {"b", "c"}) {
    universe.storage(name) = {};
    start_recorder(name);
  }
  universe.run_for(2 * kGrace);
  running.erase("a");
  universe.wires.heal();
  universe.run_for(2 * kGrace);
  for (const char* name : {"east", "west"}) start_gateway(name);
  universe.run_for(kGrace);
  drain(Drain::START);
  universe.run_for(kGrace);
  EXPECT_FALSE(drain().safe_to_stop());
  EXPECT_TRUE(drain().unheard());
  start_recorder("a");
  universe.run_for(1min);
  EXPECT_TRUE(drain().safe_to_stop());
  EXPECT_GE(holders_of(mark).size(), 3U);
}

}  // namespace
}  // namespace tickrec::gateway::testing
