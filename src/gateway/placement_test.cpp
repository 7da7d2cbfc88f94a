#include "gateway/placement.hpp"

#include <gmock/gmock.h>

#include "gateway/fake_fleet.hpp"

namespace tickrec::gateway {
namespace {

using namespace testing;
using ::testing::UnorderedElementsAre;

struct PlacementTest : ::testing::Test, FakeFleet {
  protocol::Place::Reply place(const std::string& map = "dunes") {
    request.set_session(random.id<SessionId>().bytes());
    request.set_map(map);
    request.set_count(3);
    return name_recorders(index, request, random);
  }
  std::vector<std::string> machines(const std::string& map = "dunes") {
    std::vector<std::string> names;
    const protocol::Place::Reply reply = place(map);
    for (const protocol::RecorderInfo& recorder : reply.recorders())
      names.push_back(recorder.machine());
    return names;
  }

  protocol::Place request;
};

TEST_F(PlacementTest, PassesOverWhatCannotOrShouldNotServe) {
  add_recorders(8);
  recorders[0].silent = true;
  recorders[1].usage.set_trouble("its disk is full");
  recorders[2].usage.set_held_bytes(1000);
  request.add_avoid(recorders[3].info.id());
  request.set_machine("m4");
  pass(kSilence);
  EXPECT_THAT(machines(), UnorderedElementsAre("m5", "m6", "m7"));
}

TEST_F(PlacementTest, NeverNamesOneMachineTwice) {
  add_recorders(4);
  for (const size_t twin : {1, 2}) recorders[twin].info.set_machine("m0");
  report();
  EXPECT_THAT(machines(), UnorderedElementsAre("m0", "m3"));
}

TEST_F(PlacementTest, FindsTheLastRecordersWithRoom) {
  add_recorders(300);
  for (size_t full = 3; full < recorders.size(); ++full) recorders[full].usage.set_held_bytes(1000);
  report();
  EXPECT_THAT(machines(), UnorderedElementsAre("m0", "m1", "m2"));
}

TEST_F(PlacementTest, SpansZonesEvenIfOneIsSmallAndNamesTheSilentOnes) {
  add_recorders(200, 2);
  recorders[0].info.set_zone("small");
  recorders[1].info.set_zone("silent");
  report();
  recorders[1].silent = true;
  pass(kSilence);
  const protocol::Place::Reply reply = place();
  Spread spread;
  for (const protocol::RecorderInfo& recorder : reply.recorders()) spread.add(recorder);
  EXPECT_EQ(spread.zones(), 3);
  EXPECT_THAT(reply.zones(), UnorderedElementsAre("z0", "z1", "small", "silent"));
}

TEST_F(PlacementTest, ARecorderThatCameBackEmptyIsNotEveryRoomsFirstSpare) {
  add_recorders(10);
  std::vector<format::SessionInfo> sessions(36);
  for (format::SessionInfo& session : sessions) session = fake_session(random);
  for (const uint64_t step : {30, 60}) {
    for (size_t stream = 0; stream < 3 * sessions.size(); ++stream)
      recorders[1 + stream % 9].add(sessions[stream / 3], {Step(0), Step(step)}, true);
    pass(1s);
  }

  std::map<std::string, unsigned> times_first;
  for (const format::SessionInfo& session : sessions) {
    request.set_session(session.id());
    ++times_first[name_recorders(index, request, random).recorders(0).machine()];
  }
  EXPECT_LE(times_first["m0"], sessions.size() / 4);
  EXPECT_GE(times_first.size(), 5);
}

TEST_F(PlacementTest, RoomsThatAskTogetherMakeNoHotSpot) {
  add_recorders(250);
  std::map<std::string, unsigned> streams;
  for (int room = 0; room < 1000; ++room) {
    for (const std::string& machine : machines()) ++streams[machine];
  }
  // The average is 12 streams.
  for (const auto& [machine, count] : streams) EXPECT_LE(count, 24) << machine;
}

}  // namespace
}  // namespace tickrec::gateway
