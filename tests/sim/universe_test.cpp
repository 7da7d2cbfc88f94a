#include "sim/universe.hpp"

#include <gtest/gtest.h>

#include "protocol/recorder.pb.h"
#include "protocol/rpc.hpp"

namespace tickrec::sim {
namespace {

using namespace std::chrono_literals;
using protocol::Fetch;

struct Pair {
  explicit Pair(uint64_t seed = 1) : universe(seed) {
    server->start<protocol::Server>(server->host(), server->gatekeeper(), "0.0.0.0:1")
        .on<Fetch>(protocol::kAnyone, [this](const protocol::Caller&, const Fetch&) {
          ++requests;
          return Fetch::Reply();
        });
  }
  bool ask() {
    return bool(client.run(os::attempt(protocol::call(client.host(), "a:1", Fetch(), 1s))));
  }

  Universe universe;
  int requests = 0;
  std::optional<Process> server{std::in_place, universe, "a"};
  Process client{universe, "b"};
};

TEST(Universe, AOneWayCutLosesOnlyTheReply) {
  Pair pair;
  pair.universe.wires.cut("a", "b");
  EXPECT_FALSE(pair.ask());
  EXPECT_EQ(pair.requests, 1);
  pair.universe.wires.heal();
  EXPECT_TRUE(pair.ask());
}

TEST(Universe, APausedProcessAnswersLateAndAKilledOneNever) {
  Pair pair;
  pair.server->pause();
  EXPECT_FALSE(pair.ask());
  EXPECT_EQ(pair.requests, 0);
  pair.server->resume();
  pair.universe.run_for(1s);
  EXPECT_EQ(pair.requests, 1);
  pair.server.reset();
  EXPECT_FALSE(pair.ask());
}

TEST(Universe, ASeedRepeatsExactly) {
  const auto end_time = [](uint64_t seed) {
    Pair pair(seed);
    pair.universe.wires.loss = pair.universe.wires.lateness = 0.2;
    for (int i = 0; i < 50; ++i) pair.ask();
    return pair.universe.now();
  };
  EXPECT_EQ(end_time(5), end_time(5));
  EXPECT_NE(end_time(5), end_time(6));
}

TEST(Universe, APowerLossKeepsWhatWasSyncedAndMayLoseTheRest) {
  std::set<Bytes> outcomes;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Universe universe(seed);
    {
      Process process(universe, "a");
      const auto file = process.host().disk.open("/d/f", os::Disk::IfMissing::kCreate);
      file->write(0, "synced");
      process.run(file->sync());
      process.run(process.host().disk.sync_folder("/d"));
      file->write(6, " more");
    }
    universe.storage("a").lose_power(universe.random());
    outcomes.insert(universe.storage("a").names.at("/d/f")->cached.read(0, 100));
  }
  EXPECT_EQ(outcomes, (std::set<Bytes>{"synced", "synced more", Bytes("synced\0\0\0\0\0", 11)}));
}

}  // namespace
}  // namespace tickrec::sim
