#include "worker/gossip.hpp"

#include <gtest/gtest.h>

#include "sim/universe.hpp"

namespace tickrec::worker {
namespace {

using namespace std::chrono_literals;
using protocol::Enlist;
using protocol::WorkerLoad;

struct RecordersRoster {
  RecordersRoster(sim::Process& process, const os::Address& address)
      : roster(process.host()), server(process.host(), process.gatekeeper(), address) {
    server.on<Enlist>(protocol::kAnyone, [this](const protocol::Caller&, const Enlist& request) {
      ++calls;
      return roster.exchange(request);
    });
  }
  google::protobuf::RepeatedPtrField<WorkerLoad> list() {
    google::protobuf::RepeatedPtrField<WorkerLoad> named;
    roster.name_some(schedule::kUsuallyListed, named);
    return named;
  }

  int calls = 0;
  schedule::Roster roster;
  protocol::Server server;
};

struct GossipTest : testing::Test {
  GossipTest() {
    while (recorders.size() < 32) {
      const std::string name = fmt::format("r{}", recorders.size());
      sim::Process& process = recorders.emplace_back(universe, name);
      rosters.push_back(
          &process.start<RecordersRoster>(process, addresses.emplace_back(name + ":1")));
    }
  }
  void start_worker(float spare_cores) {
    WorkerLoad load;
    load.set_address(fmt::format("w{}", workers.size()));
    load.set_spare_cores(spare_cores);
    sim::Process& process = workers.emplace_back(universe, load.address());
    process.start<Gossip>(process.host(), addresses,
                          Gossip::Owner{[load] { return load; }, [](const Enlist::Reply&) {}});
  }

  sim::Universe universe;
  std::vector<os::Address> addresses;
  std::list<sim::Process> recorders;
  std::vector<RecordersRoster*> rosters;
  std::list<sim::Process> workers;
};

TEST_F(GossipTest, EveryRecorderKnowsOfALoneWorkerUntilItStops) {
  start_worker(1);
  universe.run_for(1min);
  for (RecordersRoster* recorder : rosters) EXPECT_EQ(recorder->list().size(), 1);
  start_worker(1);
  workers.pop_front();
  universe.run_for(schedule::Roster::kLongestSilence + 1s);
  for (RecordersRoster* recorder : rosters) {
    ASSERT_EQ(recorder->list().size(), 1);
    EXPECT_EQ(recorder->list()[0].address(), "w1");
  }
}

TEST_F(GossipTest, InAFleetEachNamesIdleWorkersForAFewCalls) {
  while (workers.size() < 1000) start_worker(workers.size() % 20 == 0 ? 1 : 0.45F);
  universe.run_for(10s);
  for (RecordersRoster* recorder : rosters) recorder->calls = 0;
  universe.run_for(10s);
  for (RecordersRoster* recorder : rosters) {
    EXPECT_GE(std::ranges::count(recorder->list(), 1, &WorkerLoad::spare_cores), 12);
    EXPECT_LT(recorder->calls, 10 * 35);
  }
}

}  // namespace
}  // namespace tickrec::worker
