// Rules 39 and 40, as callers see them.
#include <gmock/gmock.h>

#include <deque>

#include "protocol/recorder.pb.h"
#include "protocol/rpc.hpp"
#include "sim/universe.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;
using os::Health;
using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr os::Duration kLeast = 75ms;

// Its Fetch takes `work`.
struct Peer {
  Peer(sim::Universe& universe, const std::string& name)
      : address(name + ":1"),
        process(universe, name),
        server(process.start<Server>(process.host(), process.gatekeeper(), address)) {
    server.describe_with([this](os::Condition& said) {
      said.load = condition.load;
      said.stalled = condition.stalled;
      said.lag = std::max(said.lag, condition.lag);
    });
    server.on<Ping>(kAnyone, [this](const Caller&, const Ping&) {
      ++pings;
      return Ping::Reply();
    });
    server.on<Fetch>(kAnyone, [this](const Caller&, const Fetch&) { return fetch(); });
  }

  os::Task<Fetch::Reply> fetch() {
    ++fetches;
    if (is_busy) fail_busy("reads");
    co_await os::sleep(process.host().loop, work);
    co_return Fetch::Reply();
  }

  os::Duration work{};
  os::Condition condition;
  bool is_busy = false;
  int pings = 0;
  int fetches = 0;
  const os::Address address;
  sim::Process process;
  Server& server;
};

class Restraint : public testing::Test {
 protected:
  Restraint() {
    for (const char* name : {"a", "b", "c"}) peers.emplace_back(universe, name);
  }

  os::Outcome<Fetch::Reply> fetch(const Peer& peer, os::Duration timeout = 1s) {
    return caller.run(os::attempt(call(host, peer.address, Fetch(), timeout)));
  }
  os::Duration time_until_silent(const Peer& peer) {
    const os::Time began = universe.now();
    caller.run(until_silent(host, peer.address, kLeast));
    return universe.now() - began;
  }
  os::Task<> started_watch(const Peer& peer) {
    os::Task<> watch = until_silent(host, peer.address, kLeast);
    watch.start();
    return watch;
  }
  int all_fetches() const { return peers[0].fetches + peers[1].fetches + peers[2].fetches; }

  sim::Universe universe;
  std::deque<Peer> peers;
  sim::Process caller{universe, "caller"};
  os::Host& host = caller.host();
};

TEST_F(Restraint, AFrozenPeerIsSilentAfterTwoPatiencesAndWellOnceItAnswers) {
  peers[0].process.pause();
  EXPECT_THAT(time_until_silent(peers[0]), AllOf(Ge(2 * kLeast), Le(2 * kLeast + 10ms)));
  EXPECT_EQ(host.detector.health("a:1"), Health::kSilent);
  EXPECT_EQ(time_until_silent(peers[0]), kLeast);
  peers[0].process.resume();
  universe.run_for(5s);
  EXPECT_EQ(host.detector.health("a:1"), Health::kWell);
}

TEST_F(Restraint, WatchersOfALivePeerShareFewPings) {
  std::vector<os::Task<>> watches;
  watches.reserve(20);
  for (int i = 0; i < 20; ++i) watches.push_back(started_watch(peers[0]));
  universe.run_for(60s);
  EXPECT_TRUE(std::ranges::none_of(watches, &os::Task<>::done));
  EXPECT_THAT(peers[0].pings, AllOf(Ge(10), Le(60)));
}

TEST_F(Restraint, AProcessThatWasFrozenBlamesNobody) {
  const os::Task<> watch = started_watch(peers[0]);
  universe.run_until([&] { return peers[0].pings > 0; }, 1s);
  universe.wires.stalled_until["a"] = universe.now() + 1s;
  universe.run_for(kLeast + 10ms);
  caller.pause();
  universe.run_for(2500ms);
  caller.resume();
  universe.run_for(5s);
  EXPECT_FALSE(watch.done());
  EXPECT_EQ(host.detector.health("a:1"), Health::kWell);
}

TEST_F(Restraint, WhenNobodyAnswersItDoubtsItsOwnLinkFirst) {
  universe.wires.isolate("caller");
  const os::Task<> other = started_watch(peers[1]);
  universe.run_for(1ms);
  EXPECT_GE(time_until_silent(peers[0]), 6 * kLeast);
}

TEST_F(Restraint, RepliesTellOfLagLoadAndAStall) {
  peers[0].condition = {.lag = 300ms, .load = 80};
  ASSERT_TRUE(fetch(peers[0]));
  EXPECT_EQ(host.detector.condition("a:1").load, 80);
  EXPECT_EQ(host.detector.health("a:1"), Health::kBusy);
  EXPECT_GE(host.detector.patience("a:1", kLeast), kLeast + 600ms);
  EXPECT_EQ(host.detector.patience("b:1", kLeast), kLeast);

  peers[1].condition.stalled = true;
  EXPECT_LT(time_until_silent(peers[1]), kLeast + 10ms);
}

TEST_F(Restraint, BusyIsAnAnswerAndHalvesThePace) {
  peers[0].is_busy = true;
  EXPECT_TRUE(is_busy(fetch(peers[0]).error()));
  EXPECT_EQ(host.detector.health("a:1"), Health::kBusy);
  EXPECT_EQ(host.budget.paced(1s), 2s);
  universe.run_for(host.timings.pace_recovery);
  EXPECT_EQ(host.budget.paced(1s), 1s);
}

TEST_F(Restraint, ATimeoutHalvesThePaceButOneDeadPeerDoesNotHoldItDown) {
  peers[0].process.pause();
  EXPECT_FALSE(is_busy(fetch(peers[0]).error()));
  EXPECT_EQ(host.budget.pace(), 0.5);
  for (int i = 0; i < 20; ++i) EXPECT_FALSE(fetch(peers[0]));
  EXPECT_EQ(host.budget.pace(), 1);
}

os::Task<> ask_all_at_once(os::Host& host, int calls, Hedging hedging) {
  std::deque<Gateways> each;
  os::Group<int, Fetch::Reply> asking(host.loop);
  const std::vector<os::Address> addresses{"a:1", "b:1", "c:1"};
  for (int i = 0; i < calls; ++i)
    asking.add(i, each.emplace_back(host, addresses, hedging).call(Fetch()));
  while (auto finished = co_await asking.next()) EXPECT_TRUE(finished->outcome);
}

TEST_F(Restraint, SlowPeersGetFewHedgesFromAWholeProcessAndNoneFromBackgroundWork) {
  for (Peer& peer : peers) peer.work = 2s;
  caller.run(ask_all_at_once(host, 1000, Hedging::kNever));
  EXPECT_EQ(all_fetches(), 1000);
  caller.run(ask_all_at_once(host, 1000, Hedging::kIfSlow));
  EXPECT_THAT(all_fetches() - 2000, AllOf(Ge(40), Le(45)));
}

TEST_F(Restraint, BackgroundWorkLeavesHedgesToPeople) {
  const os::Time began = universe.now();
  for (int i = 0; i < 100; ++i) caller.run(host.budget.wait_to_retry());
  EXPECT_GE(universe.now() - began, 39s);
  int hedges = 0;
  while (host.budget.take_hedge()) ++hedges;
  EXPECT_GE(hedges, 19);
}

TEST_F(Restraint, WithNoBudgetLeftACallStillGetsRoundFrozenPeers) {
  while (host.budget.take_hedge()) continue;
  peers[0].process.pause();
  peers[1].process.pause();
  const os::Time began = universe.now();
  caller.run(ask_all_at_once(host, 1, Hedging::kIfSlow));
  EXPECT_LT(universe.now() - began, 1500ms);
}

TEST_F(Restraint, UpkeepOpensConnectionsAtAPaceAndPeopleDoNotWaitForIt) {
  for (int i = 0; i < 264; ++i) peers.emplace_back(universe, fmt::format("m{}", i));
  os::Group<int, Fetch::Reply> upkeep(host.loop);
  for (int i = 3; i < std::ssize(peers); ++i)
    upkeep.add(i, call(host, peers[i].address, Fetch(), 1s, os::Lane::kUpkeep));
  const os::Time began = universe.now();
  universe.run_for(1s);
  EXPECT_TRUE(fetch(peers[0]));
  EXPECT_LT(universe.now() - began, 1010ms);
  while (auto finished = caller.run(upkeep.next())) EXPECT_TRUE(finished->outcome);
  EXPECT_THAT(universe.now() - began, AllOf(Ge(9s), Le(11s)));
}

}  // namespace
}  // namespace tickrec::protocol
