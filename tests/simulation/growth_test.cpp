#include "ledger/admission.hpp"
#include "simulation/without_gateways.hpp"

namespace tickrec::simulation {
namespace {

class Growth : public testing::Test {
 protected:
  // All but the first `running` recorders have yet to be started.
  void start(Shape shape, size_t running, uint64_t large_bytes = UINT64_MAX) {
    log::set_level(log::Level::kOff);
    shape.doubled_machines = 0;
    shape.gateways = 1;
    shape.budget_bytes = 1'000'000'000;
    shape.large_bytes = large_bytes;
    studio.emplace(universe, shape);
    for (size_t i = running; i < studio->recorders.size(); ++i)
      studio->recorders[i].process.reset();
    universe.run_for(20s);
    universe.wires.on_request = [this](const sim::Wires::Request& call) {
      const auto store = protocol::request_in<protocol::Store>(call.payload);
      if (!store || store->repair()) return;
      written[call.to] += call.payload.size();
      streamed_to[store->session().id()].insert(call.to);
    };
  }
  void open_rooms(size_t count, os::Duration gap) {
    for (size_t i = 0; i < count; ++i, universe.run_for(gap))
      studio->open_room([](const auto&...) {});
  }
  std::vector<os::Address> start_the_rest() {
    std::vector<os::Address> added;
    for (Node& node : studio->recorders) {
      if (node.process) continue;
      studio->start(node);
      added.push_back(node.machine + ":7410");
    }
    desk.run(ledger::admit_servers(desk.host(), added, desk.host().loop.now() + 10s));
    return added;
  }
  size_t most_recorders_of_a_room() const {
    size_t most = 0;
    for (const auto& [session, used] : streamed_to) most = std::max(most, used.size());
    return most;
  }

  sim::Universe universe;
  std::optional<Studio> studio;
  sim::Process desk{universe, "desk", protocol::Role::kOperator};
  std::map<os::Address, double> written;
  std::map<Bytes, std::set<os::Address>> streamed_to;
};

TEST_F(Growth, TheNewHalfTakesAThirdOfTheWritesInThreeMinutesAndThenNobodyMoves) {
  start({.recorder_machines = 8, .rooms = 10}, 4);
  open_rooms(60, 100ms);
  universe.run_for(40s);
  const std::vector<os::Address> added = start_the_rest();
  universe.run_for(2min);
  written.clear();
  universe.run_for(1min);
  double all = 0;
  double on_added = 0;
  for (const auto& [address, bytes] : written) {
    all += bytes;
    if (std::ranges::count(added, address) > 0) on_added += bytes;
  }
  RecordProperty("percent", static_cast<int>(100 * on_added / all));
  EXPECT_GT(on_added, all / 3);
  EXPECT_LE(most_recorders_of_a_room(), 3U + 3U);  // One move a minute.

  universe.run_for(2min);
  streamed_to.clear();
  universe.run_for(3min);
  EXPECT_EQ(most_recorders_of_a_room(), 3U);
}

TEST_F(Growth, NoRoomMovesInABusyFleetThatStaysAsItIs) {
  start({.recorder_machines = 8, .rooms = 10}, 8);
  open_rooms(90, 100ms);
  universe.run_for(4min);
  EXPECT_EQ(most_recorders_of_a_room(), 3U);
}

// Repair can use only the recorders that have the lost one's marks.
TEST_F(Growth, EachLargeRecorderSharesItsRoomsWithManyOthers) {
  start({.recorder_machines = 40, .rooms = 2}, 40, 0);
  for (int i = 0; i < 400; ++i) {
    open_rooms(1, 2s);
    studio->rooms.back().node.process.reset();
  }
  std::map<os::Address, std::set<os::Address>> partners;
  for (const auto& [session, used] : streamed_to) {
    for (const os::Address& one : used) partners[one].insert(used.begin(), used.end());
  }
  std::vector<size_t> counts;
  for (const auto& [address, others] : partners) counts.push_back(others.size() - 1);
  std::ranges::sort(counts);
  RecordProperty("median", static_cast<int>(counts[counts.size() / 2]));
  EXPECT_EQ(counts.size(), 40U);
  EXPECT_GE(counts[counts.size() / 2], 10U);
}

}  // namespace
}  // namespace tickrec::simulation
