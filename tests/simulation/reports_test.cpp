// Rules 37, 39 and 40: reports reach gateways through delegates, workers talk to one recorder,
// holders order verification, and an outage starts no storm of repair.
#include <gmock/gmock.h>

#include "base/log.hpp"
#include "gateway/fake_inventories.hpp"
#include "gateway/gateway.hpp"
#include "protocol/delegates.pb.h"
#include "recorder/recorder.hpp"
#include "simulation/fleet/worker_stand_in.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;
using fleet::WorkerStandIn;
using protocol::MarkSummary;

class Reports : public testing::Test {
 protected:
  static constexpr size_t kMachines = 48;
  static constexpr size_t kIdleEvery = 12;  // These have no rooms.

  Reports() {
    log::set_level(log::Level::kOff);
    settings.gateways = {"east:1", "west:1"};
    settings.recorders = {"m0:1", "m1:1", "m2:1"};
    for (const char* name : {"east", "west"}) start_gateway(name);
    for (size_t number = 0; number < kMachines; ++number) {
      start_recorder(machine(number));
      start_worker(machine(number), number % kIdleEvery == 0 ? 1 : 0.4);
    }
    universe.wires.on_request = [this](const sim::Wires::Request& call) { note(call); };
    universe.run_for(25s);
    calls.clear();
  }

  static std::string machine(size_t number) { return fmt::format("m{}", number); }
  sim::Process& restart(const std::string& name, const std::string& on) {
    running.erase(name);
    return running.try_emplace(name, universe, on).first->second;
  }
  void start_gateway(const std::string& name) {
    sim::Process& process = restart(name, name);
    const gateway::GatewayOptions options{.listen = name + ":1", .peers = settings.gateways};
    gateways[name] =
        &process.start<gateway::Gateway>(process.host(), options, process.gatekeeper());
  }
  void start_recorder(const std::string& name) {
    sim::Process& process = restart(name, name);
    const recorder::RecorderOptions options{.listen = name + ":1",
                                            .machine = name,
                                            .gateways = settings.gateways,
                                            .seeds = settings.recorders,
                                            .data = "/data",
                                            .budget_bytes = 200'000'000,
                                            .largest_without_delegates = 8};
    process.start<recorder::Recorder>(process.host(), options, process.gatekeeper());
  }
  void start_worker(const std::string& on, double spare_cores) {
    sim::Process& process = restart("worker on " + on, on);
    protocol::Settings own = settings;
    own.machine = on;
    own.listen = on + ":2";
    workers[on] = &process.start<WorkerStandIn>(universe, process, own, spare_cores);
  }

  void note(const sim::Wires::Request& call) {
    const std::string_view name = protocol::detail::open_request(call.payload).name;
    ++calls[std::string(name.substr(name.rfind('.') + 1))][{call.from, call.to}];
    if (const auto order = protocol::request_in<protocol::CopyHolds>(call.payload))
      copied.insert(order->mark());
  }
  size_t count(const std::string& call) {
    size_t all = 0;
    for (const auto& [ends, times] : calls[call]) all += times;
    return all;
  }
  std::set<std::string> callers(const std::string& call) {
    std::set<std::string> machines;
    for (const auto& [ends, times] : calls[call]) machines.insert(ends.first);
    return machines;
  }
  std::string a_delegate() {
    universe.run_for(3s);
    return *callers("Bundle").begin();
  }

  template <typename Request>
  typename Request::Reply ask(const std::string& to, const Request& request) {
    return desk.run(protocol::call(desk.host(), to + ":1", request, 10s));
  }
  // On the machines from `first` on.
  MarkId save(size_t first, size_t bytes = 100) {
    os::Random& random = desk.host().random;
    protocol::Keep keep;
    format::Hold& hold = *keep.mutable_hold() =
        gateway::testing::fake_hold(random, gateway::testing::fake_session(random));
    keep.add_objects(random.bytes(bytes));
    *hold.add_pieces() =
        format::pack(format::Piece::LOG, {}, {format::Object(keep.objects(0))}).piece;
    for (size_t copy = 0; copy < 3; ++copy) {
      EXPECT_EQ(ask(machine((first + copy) % kMachines), keep).answer(),
                protocol::Keep::Reply::HELD);
    }
    return MarkId(hold.mark().id());
  }
  const gateway::Index& index(const std::string& name = "east") { return gateways[name]->index(); }
  size_t held(const std::string& name = "east") {
    return index(name).marks().count(MarkSummary::HELD);
  }
  size_t verified(const std::string& name = "east") {
    size_t count = 0;
    index(name).marks().for_each(
        [](const gateway::Mark& /*likeness*/) { return true; }, nullptr,
        [&](const gateway::Mark& mark) { count += mark.fact("proof") == "verified" ? 1 : 0; });
    return count;
  }
  size_t plays() {
    size_t all = 0;
    for (const auto& [on, worker] : workers) all += worker->verified();
    return all;
  }
  // The most that either gateway takes for silent at any moment.
  size_t most_silent_within(os::Duration time) {
    size_t most = 0;
    for (const os::Time end = universe.now() + time; universe.now() < end; universe.run_for(100ms))
      most =
          std::max<size_t>({most, index("east").fleet().silent(), index("west").fleet().silent()});
    return most;
  }

  sim::Universe universe;
  protocol::Settings settings;
  std::map<std::string, sim::Process> running;
  std::map<std::string, gateway::Gateway*> gateways;
  std::map<std::string, WorkerStandIn*> workers;
  sim::Process desk{universe, "desk", protocol::Role::kOperator};
  std::set<Bytes> copied;  // Marks.
  // By name, and then by the caller's machine and the address that it called.
  std::map<std::string, std::map<std::pair<std::string, os::Address>, size_t>> calls;
};

TEST_F(Reports, OnlyDelegatesCallTheGatewaysAndEveryMarkIsListed) {
  for (size_t first = 0; first < kMachines; ++first) save(first);
  universe.run_for(3s);
  EXPECT_EQ(held("east"), kMachines);
  EXPECT_EQ(held("west"), kMachines);
  EXPECT_EQ(count("Inventory"), 0U);
  EXPECT_LE(callers("Bundle").size(), 10U);
  EXPECT_THAT(ask("west", protocol::GetStatus()).warnings(), testing::IsEmpty());
}

TEST_F(Reports, ADelegateThatDiesOrHangsIsTheOnlyOneMissed) {
  const std::string dead = a_delegate();
  running.erase(dead);
  EXPECT_EQ(most_silent_within(15s), 1U);
  calls.clear();
  running.at(a_delegate()).pause();
  EXPECT_EQ(most_silent_within(15s), 2U);
}

TEST_F(Reports, RecordersWhoseDelegateIsCutOffFromAGatewayAreAskedAndNotRepaired) {
  for (size_t first = 0; first < kMachines; ++first) save(first);
  const std::string delegate = a_delegate();
  universe.wires.cut(delegate, "east");
  EXPECT_EQ(most_silent_within(2min), 1U);
  EXPECT_GT(count("ReportDirectly"), 1U);
  for (const auto& [ends, times] : calls["Inventory"]) EXPECT_EQ(ends.second, "east:1");
  EXPECT_EQ(copied.size(), 3U);  // The delegate's own.
}

TEST_F(Reports, APausedGatewayHoldsUpNoOtherAndGetsNoMoreCalls) {
  running.at("west").pause();
  universe.run_for(5s);
  calls.clear();
  save(0);
  universe.run_for(3s);
  EXPECT_EQ(held("east"), 1U);
  universe.run_for(1min);
  EXPECT_EQ(index("east").fleet().silent(), 0U);
  for (const auto& [ends, times] : calls["Bundle"]) EXPECT_EQ(ends.second, "east:1");
  EXPECT_EQ(count("Inventory"), 0U);
  running.at("west").resume();
  universe.run_for(5s);
  EXPECT_EQ(held("west"), 1U);
  EXPECT_EQ(count("CopyHolds"), 0U);
}

TEST_F(Reports, ARestartedGatewayHearsEverybodyThroughTheDelegates) {
  for (size_t first = 0; first < kMachines; ++first) save(first);
  start_gateway("west");
  universe.run_for(6s);
  EXPECT_TRUE(gateways["west"]->caught_up());
  EXPECT_EQ(held("west"), kMachines);
  EXPECT_EQ(count("Inventory"), 0U);
}

TEST_F(Reports, AGatewayThatNobodyKnowsOrCanResolveIntroducesItself) {
  save(0);
  sim::Process& process = restart("north", "north");
  const gateway::GatewayOptions options{.listen = "north:1",
                                        .advertise = "unresolved:1",
                                        .seeds = settings.recorders,
                                        .by_number = "north:1"};
  gateways["north"] =
      &process.start<gateway::Gateway>(process.host(), options, process.gatekeeper());
  EXPECT_TRUE(universe.run_until(
      [&] { return held("north") == 1 && index("north").fleet().ring().size() == kMachines; },
      2min));
}

TEST_F(Reports, StatusNamesOnlyTheRecorderThatIsCutOffFromTheOthers) {
  for (size_t number = 0; number < kMachines; ++number) {
    if (number == 20) continue;
    universe.wires.cut("m20", machine(number));
    universe.wires.cut(machine(number), "m20");
  }
  universe.run_for(2min);
  EXPECT_THAT(ask("east", protocol::GetStatus()).warnings(),
              testing::Contains(testing::HasSubstr("the address that they give: 1 (m20:1)")));
}

TEST_F(Reports, AWorkerCallsOnlyItsMachinesRecorderOrAnotherWhileThatIsDown) {
  universe.run_for(10s);
  EXPECT_EQ(callers("Attend").size(), kMachines);
  for (const auto& [ends, times] : calls["Attend"]) EXPECT_EQ(ends.second, ends.first + ":1");
  running.erase("m7");
  universe.run_for(15s);
  EXPECT_EQ(ask("east", protocol::GetStatus()).workers_size(), kMachines);
  start_recorder("m7");
  universe.run_for(20s);
  calls.clear();
  universe.run_for(5s);
  for (const auto& [ends, times] : calls["Attend"]) EXPECT_EQ(ends.second, ends.first + ":1");
}

TEST_F(Reports, WithNoGatewayEveryRecorderNamesTheIdleWorkersAndDropsOneThatStops) {
  running.erase("east");
  running.erase("west");
  running.erase("worker on m0");
  universe.run_for(30s);
  for (size_t number = 0; number < kMachines; ++number) {
    const auto listed = ask(machine(number), protocol::ListWorkers()).workers();
    EXPECT_EQ(std::ranges::count(listed, 1, &protocol::WorkerLoad::spare_cores),
              kMachines / kIdleEvery - 1);
    EXPECT_EQ(std::ranges::count(listed, "m0:2", &protocol::WorkerLoad::address), 0);
  }
}

TEST_F(Reports, EachMarkIsVerifiedOnceOnAHoldersMachineWithNoLookUp) {
  constexpr size_t kMarks = 10 * kMachines;
  for (size_t first = 0; first < kMarks; ++first) save(first);
  ASSERT_TRUE(universe.run_until([&] { return verified("west") == kMarks; }, 3min));
  EXPECT_EQ(plays(), kMarks);
  for (const char* call : {"Verify", "Fetch"}) {
    for (const auto& [ends, times] : calls[call])
      EXPECT_TRUE(ends.second.starts_with(ends.first + ":"));
  }
  for (const char* call : {"Find", "LocateMark", "DescribeMark", "EditMark"})
    EXPECT_EQ(count(call), 0U) << call;
}

TEST_F(Reports, MarksAreVerifiedThoughAHolderItsWorkerAndAGatewayFail) {
  constexpr size_t kMarks = 30;
  for (size_t mark = 0; mark < kMarks; ++mark) save(10);
  universe.run_for(7s);
  running.erase("m10");
  running.at("worker on m11").pause();
  running.erase("west");
  EXPECT_TRUE(universe.run_until([&] { return verified() == kMarks; }, 3min));
  EXPECT_LE(plays(), kMarks + 4);
}

TEST_F(Reports, AHolderThatReachesNoWorkerLeavesItsMarksToTheOthers) {
  for (size_t number = 1; number < kMachines; ++number)
    running.erase("worker on " + machine(number));
  universe.wires.cut("m10", "m0");
  universe.wires.cut("m0", "m10");
  universe.run_for(30s);
  constexpr size_t kMarks = 15;
  for (size_t mark = 0; mark < kMarks; ++mark) save(10);
  EXPECT_TRUE(universe.run_until([&] { return verified() == kMarks; }, 2min));
}

TEST_F(Reports, AThirdThatAreDownForHalfAMinuteStartNoStormOfRepair) {
  constexpr size_t kMarks = 20 * kMachines;
  for (size_t first = 0; first < kMarks; ++first) save(first, 100'000);
  universe.run_for(40s);  // A gateway vouches for repair only after its first minute.
  calls.clear();
  // Each mark of theirs is left with one copy or two.
  const auto is_struck = [](size_t number) { return number % 6 >= 4; };
  for (size_t number = 0; number < kMachines; ++number) {
    if (is_struck(number)) running.erase(machine(number));
  }
  universe.run_for(30s);
  for (size_t number = 0; number < kMachines; ++number) {
    if (is_struck(number)) start_recorder(machine(number));
  }
  universe.run_for(30s);
  EXPECT_EQ(held(), kMarks);
  EXPECT_LE(count("CopyHolds"), kMarks / 5);
  EXPECT_EQ(count("WhichHolds"), 0U);
}

TEST_F(Reports, MarksHaveThreeCopiesWithinAMinuteOfADestructionEvenInAnOutage) {
  constexpr size_t kMarks = 5 * kMachines;
  for (size_t first = 0; first < kMarks; ++first) save(first);
  universe.run_for(10s);
  for (const std::vector<size_t>& lost : {std::vector<size_t>{4, 5}, {10, 11, 20, 21, 30, 40}}) {
    for (const size_t number : lost) {
      running.erase(machine(number));
      universe.wires.isolate(machine(number));
    }
    universe.run_for(lost.size() == 2 ? 30s : 50s);
    EXPECT_EQ(held(), kMarks);
  }
}

TEST_F(Reports, TwoMachinesThatAreDestroyedAsManyProcessesCrashAreNotWaitedFor) {
  constexpr size_t kMarks = 5 * kMachines;
  std::set<Bytes> of_destroyed;
  for (size_t first = 0; first < kMarks; ++first) {
    const MarkId mark = save(first);
    if (first % kMachines >= 2 && first % kMachines <= 5) of_destroyed.insert(mark.bytes());
  }
  universe.run_for(10s);
  for (const size_t number : {4, 5, 10, 14, 20, 24, 30, 34, 40}) running.erase(machine(number));
  for (const size_t number : {4, 5}) universe.wires.isolate(machine(number));
  universe.run_for(30s);
  EXPECT_EQ(copied, of_destroyed);
  for (const Bytes& mark : of_destroyed)
    EXPECT_EQ(index().marks().find(MarkId(mark))->state, MarkSummary::HELD);
}

}  // namespace
}  // namespace tickrec::simulation
