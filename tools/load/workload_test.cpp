#include "load/workload.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/files.hpp"

namespace tickrec::load {
namespace {

using testing::HasSubstr;

Workload reference(const std::string& name) {
  return parse_workload(read_file(TICKREC_SOURCE_DIR "/bench/workloads/" + name), name);
}

std::string mistake_in(std::string_view toml) {
  try {
    parse_workload(toml, "w.toml");
  } catch (const Error& error) {
    return error.what();
  }
  return "none";
}

TEST(Workload, AnEmptyFileIsOneDefaultRoom) {
  const Workload workload = parse_workload("", "");
  ASSERT_EQ(workload.room_count(), 1);
  EXPECT_EQ(workload.rooms[0].players, 64);
  EXPECT_EQ(workload.cluster.machines, 6);
  EXPECT_EQ(workload.marks.lead_s, 10);
}

TEST(Workload, ReadsGroupsAndEvents) {
  const Workload faults = reference("faults.toml");
  EXPECT_EQ(faults.room_count(), 32);
  EXPECT_EQ(faults.group_of(7), 0);
  EXPECT_EQ(faults.group_of(8), 1);
  EXPECT_EQ(faults.rooms[1].dirty_pattern, "scattered");
  EXPECT_EQ(faults.events.back().kind, Kind::kPowerLoss);
  EXPECT_EQ(faults.events.back().target, Target::kAllRecorders);
}

TEST(Workload, ThePlaytestsFirstTwoGroupsAreHeavyAndSoIsBrawl) {
  std::vector<bool> heavy;
  const Workload playtest = reference("playtest.toml");
  for (const RoomGroup& group : playtest.rooms) heavy.push_back(group.heavy());
  EXPECT_EQ(heavy, std::vector({true, true, false, false}));
  EXPECT_TRUE(parse_workload("[[rooms]]\ngame = 'brawl'", "").rooms[0].heavy());
  EXPECT_FALSE(parse_workload("[[rooms]]\ngame = 'ashfall'", "").rooms[0].heavy());
}

TEST(Workload, AnEventOnRoomsDrawsOneUnlessToldOtherwise) {
  EXPECT_EQ(parse_workload("[[events]]\nkind = 'lose_log'", "").events[0].target, Target::kAnyRoom);
}

TEST(Workload, ReadsWhatWindowsSaves) {
  EXPECT_EQ(parse_workload("\xEF\xBB\xBFseed = 7\r\n[marks]\r\nper_s = 2.5\r\n", "").marks.per_s,
            2.5);
}

TEST(Workload, NamesTheLineAndKeyOfAMistake) {
  const std::map<std::string, std::string> messages{
      {"\nsead = 1", "w.toml, line 2: `sead` is not a key here. These are: seed,"},
      {"[[rooms]]\nplayers = 65", "line 2: `players` is 65, and must be from 0 to 64"},
      {"[[rooms]]\ncount = 1.0", "line 2: `count` must be a whole number"},
      {"[marks]\nper_s = '2'", "line 2: `per_s` must be a number"},
      {"[marks]\nper_s = nan", "line 2: `per_s` is nan"},
      {"[rooms]\ncount = 1", "line 1: `rooms` must be a list of tables"},
      {"[[marks]]", "line 1: `marks` must be one table"},
      {"[cluster]\nmachines = 2", "`recorders` is 3, but each needs its own machine"},
      {"[[events]]\nkind = 'explode'", "line 2: `kind` must be one of \"corrupt\""},
      {"[[events]]\nkind = 'corrupt'\ntarget = 'any_room'", "line 3: `target` names a room"},
      {"[[events]]\nkind = 'slow'\ntarget = 'any_uplink'", "line 3: `target` names a"},
      {"[[events]]\nat_s = 61", "line 2: `at_s` is after the load has ended"},
      {"seed = 1\nseed = 2", "line 2: not TOML"},
  };
  for (const auto& [toml, message] : messages) EXPECT_THAT(mistake_in(toml), HasSubstr(message));
}

TEST(Workload, ScalingRoundsUpAndKeepsItsFloors) {
  const Workload tenth = scaled(reference("fleet.toml"), 0.1);
  EXPECT_EQ(tenth.cluster.machines, 100);
  EXPECT_EQ(tenth.room_count(), 400);
  EXPECT_EQ(tenth.marks.prefill, 5000);
  EXPECT_DOUBLE_EQ(tenth.marks.per_s, 1);

  const Workload speck = scaled(reference("fleet.toml"), 0.0001);
  EXPECT_EQ(speck.cluster.machines, 6);
  EXPECT_EQ(speck.cluster.recorders, 5);
  EXPECT_EQ(speck.room_count(), 1);
  for (const Event& event : speck.events) EXPECT_EQ(event.count, 2);

  EXPECT_EQ(scaled(parse_workload("", ""), 0.5).cluster.recorders, 3);
  EXPECT_EQ(scaled(reference("fleet.toml"), 2).events[2].count, 2);
}

}  // namespace
}  // namespace tickrec::load
