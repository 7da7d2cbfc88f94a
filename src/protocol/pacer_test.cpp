#include "protocol/pacer.hpp"

#include <gmock/gmock.h>

#include "os/scope.hpp"
#include "sim/universe.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class PacerTest : public testing::Test {
 protected:
  os::Task<> upload(std::string to, Urgency urgency, int turns, os::Duration each) {
    for (; turns > 0; --turns) {
      Pacer::Turn turn(pacer, urgency, to);
      co_await turn.wait();
      started.push_back(to);
      co_await os::sleep(loop, each);
    }
  }

  sim::Universe universe;
  sim::Process process{universe, "room"};
  os::Loop& loop = process.host().loop;
  Pacer pacer{loop};
  std::vector<std::string> started;
  os::Scope uploads{loop};
};

TEST_F(PacerTest, TheMostUrgentGoesNextAndEqualsAlternate) {
  uploads.spawn(upload("screenshots", Urgency::kSpare, 2, 50ms));
  uploads.spawn(upload("a", Urgency::kHistory, 2, 50ms));
  uploads.spawn(upload("b", Urgency::kHistory, 2, 50ms));
  process.run(uploads.join());
  EXPECT_THAT(started, ElementsAre("screenshots", "a", "b", "a", "b", "screenshots"));
}

TEST_F(PacerTest, AnAwaitedUploadNeverWaits) {
  uploads.spawn(upload("a", Urgency::kHistory, 1, 50ms));
  uploads.spawn(upload("a", Urgency::kAwaited, 1, 50ms));
  universe.run_for(10ms);
  EXPECT_EQ(started.size(), 2);
}

TEST_F(PacerTest, AFrozenRecorderHoldsUpOnlyItsOwnUploads) {
  uploads.spawn(upload("frozen", Urgency::kHistory, 1, 1h));
  uploads.spawn(upload("frozen", Urgency::kHistory, 1, 1h));
  uploads.spawn(upload("sound", Urgency::kSpare, 2, 1ms));
  universe.run_for(1s);
  EXPECT_THAT(started, ElementsAre("frozen", "sound", "sound"));
}

TEST_F(PacerTest, ATurnFitsTheLinkWhateverItsRoundTrip) {
  pacer.measure("a", 0, 80ms);
  for (const size_t bytes_per_ms : {2'500, 20'000, 2'500}) {
    for (int i = 0; i < 5; ++i)
      pacer.measure("a", pacer.turn_bytes(),
                    80ms + 1us * (1000 * pacer.turn_bytes() / bytes_per_ms));
    EXPECT_NEAR(pacer.turn_bytes(), 50 * bytes_per_ms, bytes_per_ms);
  }
}

TEST_F(PacerTest, SpreadUploadsRestButKeepTheirLeastRate) {
  pacer.spread(10'000'000);
  const auto rest_after = [&](os::Duration took) {
    const os::Time ended = loop.now();
    pacer.measure("a", 1'000'000, took);
    process.run(upload("a", Urgency::kHistory, 1, 0ms));
    return std::chrono::round<std::chrono::milliseconds>(loop.now() - ended);
  };
  EXPECT_EQ(rest_after(2ms), 14ms);
  EXPECT_EQ(rest_after(40ms), 60ms);
  EXPECT_EQ(rest_after(400ms), 0ms);
  pacer.hurry();
  EXPECT_EQ(rest_after(40ms), 0ms);
}

TEST_F(PacerTest, AnAwaitedUploadDoesNotRest) {
  pacer.spread(1'000'000);
  pacer.measure("a", 1'000'000, 100ms);
  uploads.spawn(upload("base", Urgency::kHistory, 1, 1ms));
  uploads.spawn(upload("mark", Urgency::kAwaited, 1, 1ms));
  universe.run_for(10ms);
  EXPECT_THAT(started, ElementsAre("mark"));
}

TEST_F(PacerTest, AnAwaitedUploadTakesLongTurnsInACrowdButNotOnANarrowLink) {
  pacer.spread(10'000'000);
  pacer.measure("a", 0, 1ms);
  pacer.measure("a", 250'000, 101ms);
  EXPECT_EQ(pacer.turn_bytes(Urgency::kAwaited), pacer.turn_bytes());
  pacer.measure("a", 250'000, 11ms);
  pacer.measure("a", 250'000, 101ms);
  EXPECT_GT(pacer.turn_bytes(Urgency::kAwaited), 10 * pacer.turn_bytes());
}

TEST_F(PacerTest, WaitsForCoresShortenOnlyTurnsThatNobodyAwaitsAndMakeNoLinkNarrow) {
  for (const char* to : {"a", "b"}) {
    pacer.measure(to, 0, 1ms);
    pacer.measure(to, 250'000, 101ms, {}, 90ms);
  }
  EXPECT_FALSE(pacer.link_is_narrow());
  EXPECT_EQ(pacer.turn_bytes(), 125'000);
  EXPECT_EQ(pacer.turn_bytes(Urgency::kAwaited), 1'000'000);
  for (const char* to : {"a", "b"}) pacer.measure(to, 250'000, 1s, {}, 5s);
  EXPECT_TRUE(pacer.link_is_narrow());
}

TEST_F(PacerTest, OnlyMuchOnASlowLinkIsWorthBorrowing) {
  pacer.measure("a", 0, 1ms);
  pacer.measure("a", 250'000, 2ms);
  EXPECT_FALSE(pacer.is_slow_for(200'000'000));
  pacer.measure("a", 250'000, 101ms);
  EXPECT_TRUE(pacer.is_slow_for(1'000'000));
  EXPECT_FALSE(pacer.is_slow_for(100'000));
}

TEST_F(PacerTest, AFarPeersWindowFitsItsPathAndSaysNothingOfThisLink) {
  pacer.note_round_trip("near", 1ms);
  const size_t near_bytes = pacer.turn_bytes();
  for (const char* far : {"a", "b"}) {
    pacer.note_round_trip(far, 80ms);
    for (const size_t bytes_per_ms : {50'000, 5'000, 50'000}) {
      const auto window = [&] {
        return Pacer::kMostLanes * pacer.message_bytes(far, Urgency::kHistory);
      };
      for (int i = 0; i < 10; ++i) {
        const size_t own = window() / Pacer::kMostLanes;
        const os::Duration took = std::max<os::Duration>(80ms, 1ms * (window() / bytes_per_ms));
        pacer.measure(far, own, took, {0, window() - own});
      }
      EXPECT_NEAR(window(), 210 * bytes_per_ms, 2 * bytes_per_ms);
    }
  }
  EXPECT_FALSE(pacer.link_is_narrow());
  EXPECT_EQ(pacer.message_bytes("near", Urgency::kHistory), near_bytes);
}

TEST_F(PacerTest, AFarPeerThatTakesASecondRoundTripKeepsAWideWindow) {
  pacer.note_round_trip("a", 80ms);
  for (int i = 0; i < 30; ++i) {
    const size_t own = pacer.message_bytes("a", Urgency::kHistory);
    pacer.measure("a", own, 160ms, {0, (Pacer::kMostLanes - 1) * own});
  }
  EXPECT_GT(pacer.message_bytes("a", Urgency::kHistory), 1'000'000);
}

TEST_F(PacerTest, ASlowAnswerMakesNoPeerFar) {
  pacer.measure("busy", 0, 80ms);
  EXPECT_FALSE(pacer.has_far_peer());
}

TEST_F(PacerTest, TellsANarrowLinkFromOneSlowRecorder) {
  pacer.measure("b", 0, 1ms);
  for (int i = 0; i < 3; ++i) pacer.measure("a", 100'000, 40ms);
  EXPECT_FALSE(pacer.link_is_narrow());
  pacer.measure("b", 100'000, 40ms);
  EXPECT_TRUE(pacer.link_is_narrow());
  pacer.measure("c", 100'000, 2ms);
  EXPECT_FALSE(pacer.link_is_narrow());
}

}  // namespace
}  // namespace tickrec::protocol
