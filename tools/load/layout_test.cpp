#include "load/layout.hpp"

#include <gmock/gmock.h>

#include <span>

#include "base/error.hpp"
#include "base/files.hpp"
#include "load/schedule.hpp"

namespace tickrec::load {
namespace {

Workload fleet() {
  return parse_workload(read_file(TICKREC_SOURCE_DIR "/bench/workloads/fleet.toml"), "fleet");
}

Layout layout_of(const Workload& workload, std::optional<Machine> own) {
  return {workload, std::vector<os::HostAndPort>(workload.cluster.machines), own, 3};
}

TEST(Layout, EveryDriverDrawsTheSameVictimsAndKeepsItsLedgerOffThem) {
  Workload workload = fleet();
  workload.events.at(2).target = Target::kAnyRecorder;
  const Layout first = layout_of(workload, 0);
  const std::vector<Machine>& doomed = first.doomed(2);
  ASSERT_EQ(doomed.size(), 2);
  EXPECT_EQ(layout_of(workload, 999).doomed(2), doomed);

  std::map<Machine, int> callers;
  for (Machine machine = 0; machine < first.machines(); ++machine) {
    const std::vector<Machine> neighbours = first.neighbours(machine);
    EXPECT_EQ(std::set(neighbours.begin(), neighbours.end()).size(), 5);
    for (const Machine neighbour : neighbours) ++callers[neighbour];
  }
  for (const Machine victim : doomed) EXPECT_FALSE(callers.contains(victim));
  for (const auto& [machine, count] : callers) EXPECT_LT(count, 15);
}

TEST(Layout, AFleetKeepsAFewMachinesForReRunsAndSharesThemEvenly) {
  const Layout layout = layout_of(fleet(), 0);
  std::map<Machine, int> callers;
  for (const Machine machine : layout.room_machines()) {
    const std::vector<Machine> judges = layout.judges_for(machine);
    EXPECT_EQ(std::set(judges.begin(), judges.end()).size(), judges.size());
    for (const Machine idle : std::span(judges).first(8)) ++callers[idle];
  }
  EXPECT_EQ(callers.size(), 52);
  for (const auto& [idle, count] : callers) {
    EXPECT_THAT(layout.room_machines(), testing::Not(testing::Contains(idle)));
    EXPECT_NEAR(count, 145, 8);
  }
  const Layout one_computer = layout_of(fleet(), std::nullopt);
  EXPECT_EQ(one_computer.judges_for(0), one_computer.neighbours(0));
}

TEST(Layout, ANewMarksHoldersAreNotDrawnBeforehand) {
  const Workload workload = fleet();
  ASSERT_EQ(workload.events.at(2).target, Target::kNewMarkHolder);
  EXPECT_FALSE(layout_of(workload, 0).needs_owner(workload.events.at(2)));
}

TEST(Layout, GatewaysShareTheirMachinesWithReRunsOnlyInASmallFleet) {
  Workload small = fleet();
  small.events.clear();
  small.cluster.machines = small.cluster.recorders = 20;
  EXPECT_THAT(layout_of(small, 0).judges(), testing::ElementsAre(17, 18, 19));
  EXPECT_THAT(layout_of(fleet(), 0).judges(), testing::Each(testing::Lt(997)));
}

TEST(Layout, OneDriverObservesAndInAFleetItHasTheLeastPressedRooms) {
  const Machine last = layout_of(fleet(), 0).room_machines().back();
  EXPECT_TRUE(layout_of(fleet(), last).is_observer());
  EXPECT_FALSE(layout_of(fleet(), 0).is_observer());
  EXPECT_TRUE(layout_of(fleet(), std::nullopt).is_observer());
}

TEST(Layout, RefusesEventsThatLeaveNoMachineForTheLedger) {
  const Workload workload = parse_workload(
      "[cluster]\nrecorders = 6\n[[events]]\nkind = 'power_loss'\ntarget = 'all_recorders'", "");
  EXPECT_THROW(layout_of(workload, 0), Error);
  EXPECT_NO_THROW(layout_of(workload, std::nullopt));
}

TEST(Layout, ADestroyedMachineLosesItsRoomsAndItsName) {
  Layout layout = layout_of(parse_workload("[[rooms]]\ncount = 12", ""), std::nullopt);
  EXPECT_EQ(layout.machine_of(Role::kRoom, 7), 1);
  layout.note_hit({.at_s = 10, .kind = Kind::kDestroy, .for_s = 5}, Role::kRecorder, 1);
  EXPECT_THAT(layout.up(Role::kRecorder, 12), testing::ElementsAre(0, 2));
  EXPECT_THAT(layout.up(Role::kRecorder, 15), testing::ElementsAre(0, 1, 2));
  EXPECT_EQ(layout.up(Role::kRoom, 12).size(), 12);
  EXPECT_NE(layout.machine_of(Role::kRoom, 7), 1);
  EXPECT_EQ(layout.name(1), "m1-2");
  EXPECT_EQ(layout.machine_called("m1-2"), 1);
}

TEST(Schedule, PressesFollowTheirRateAndTheirRanksWeights) {
  const std::vector<PlannedPress> presses = ordinary_presses(
      parse_workload("duration_s = 1000\n[[rooms]]\ncount = 3\n[marks]\nper_s = 11\nzipf = 1", ""));
  for (const auto& [rank, expected] : std::map<uint64_t, double>{{0, 6000}, {1, 3000}, {2, 2000}}) {
    EXPECT_NEAR(std::ranges::count(presses, rank, &PlannedPress::rank), expected, 250);
  }
}

TEST(Schedule, ABurstIsEven) {
  const std::vector<PlannedPress> burst = burst_presses(fleet(), 1, 0);
  ASSERT_EQ(burst.size(), 500);
  EXPECT_DOUBLE_EQ(burst[250].at_s, 90.5);
  EXPECT_NE(burst[0].rank, burst[1].rank);
}

}  // namespace
}  // namespace tickrec::load
