#include "recorder/member/watch_relay.hpp"

#include <gmock/gmock.h>

#include "sim/universe.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// No keeper is running, so every watch fails.
struct WatchRelayTest : testing::Test {
  WatchRelayTest() {
    ledger::Keepers keepers;
    keepers.mutable_lineage()->set_origin(1);
    for (const char* name : {"a:1", "b:1", "c:1"}) {
      protocol::RecorderInfo& seat = *keepers.add_seats();
      seat.set_id(name);
      seat.set_address(name);
    }
    client.learn(keepers);
  }

  os::Address sent_on_from(const os::Address& keeper) {
    ledger::RelayWatch request;
    request.set_keeper(keeper);
    return process.run(relay.answer(request, process.host().loop.now() + 1s)).other_keeper();
  }

  sim::Universe universe;
  sim::Process process{universe, "relay"};
  ledger::Client client{process.host(), [] { return std::vector<os::Address>(); }};
  bool is_paced = true;
  WatchRelay relay{process.host(), client, [this] { return is_paced; }};
};

TEST_F(WatchRelayTest, InALargeFleetItKeepsItsWatchesAtOneKeeperForAWhile) {
  EXPECT_EQ(sent_on_from("a:1"), "");
  EXPECT_EQ(sent_on_from("b:1"), "a:1");
  universe.run_for(5s);
  EXPECT_EQ(sent_on_from("c:1"), "");
  EXPECT_EQ(sent_on_from("a:1"), "c:1");
}

TEST_F(WatchRelayTest, InASmallFleetEachWatchChoosesItsKeeper) {
  is_paced = false;
  EXPECT_EQ(sent_on_from("a:1"), "");
  EXPECT_EQ(sent_on_from("b:1"), "");
}

}  // namespace
}  // namespace tickrec::recorder
