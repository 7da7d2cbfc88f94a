#include "recorder/directory/path_check.hpp"

#include <gtest/gtest.h>

#include "protocol/recorder.pb.h"
#include "protocol/rpc.hpp"
#include "sim/universe.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

struct PathCheckTest : ::testing::Test {
  PathCheckTest() {
    server.on<protocol::Ping>(protocol::kAnyone, std::bind_front(&PathCheckTest::answer, this));
  }

  os::Task<protocol::Ping::Reply> answer(protocol::Caller, protocol::Ping ping) {
    ++pings;
    if (is_lost(ping)) co_await os::sleep(follower.host().loop, 1h);
    co_return protocol::Ping::Reply();
  }

  sim::Universe universe{1};
  sim::Process leader{universe, "leader"};
  sim::Process follower{universe, "follower"};
  unsigned pings = 0;
  std::function<bool(const protocol::Ping&)> is_lost = [](const auto&) { return false; };
  protocol::Server server{follower.host(), follower.gatekeeper(), "follower:7410"};
  PathCheck check{leader.host(), [this] { return server.address(); }};
};

TEST_F(PathCheckTest, ASoundLinkCostsThreeCallsAMinute) {
  universe.run_for(10min + 10s);
  EXPECT_EQ(pings, 30U);
  EXPECT_EQ(check.loses_large_packets_to(), "");
}

TEST_F(PathCheckTest, NamesALinkForAsLongAsItLosesLargePings) {
  is_lost = [](const auto& ping) { return ping.ByteSizeLong() > 9000; };
  universe.run_for(35s);
  EXPECT_EQ(check.loses_large_packets_to(), "follower:7410");
  is_lost = [](const auto&) { return false; };
  universe.run_for(25s);
  EXPECT_EQ(check.loses_large_packets_to(), "");
}

TEST_F(PathCheckTest, DoesNotNameAPeerThatAnswersNothing) {
  is_lost = [](const auto&) { return true; };
  universe.run_for(2min);
  EXPECT_GT(pings, 0U);
  EXPECT_EQ(check.loses_large_packets_to(), "");
}

TEST_F(PathCheckTest, DoesNotNameALinkThatLosesOnlySomeLargePings) {
  is_lost = [large = 0](const auto& ping) mutable {
    return !ping.padding().empty() && ++large % 3 != 0;
  };
  for (int second = 0; second < 120; ++second) {
    universe.run_for(1s);
    ASSERT_EQ(check.loses_large_packets_to(), "");
  }
}

}  // namespace
}  // namespace tickrec::recorder
