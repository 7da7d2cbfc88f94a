// A parallel loop gives the same world and messages, whatever runs it.
#include <gmock/gmock.h>
#include <malloc.h>

#include "base/error.hpp"
#include "game/loader/private_room.hpp"
#include "sdk/capture/page_hash.hpp"
#include "tickrec/room.hpp"

namespace tickrec {
namespace {

using game::PrivateRoom;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Hashes = std::vector<uint64_t>;

constexpr uint64_t kSteps = 200;

std::string crew(const std::string& variant) {
  return TICKREC_BUILD_DIR "/tests/jobs/crew_" + variant + ".so";
}

class Jobs : public testing::TestWithParam<const char*> {
 protected:
  ~Jobs() override {
    unsetenv("TICKREC_JOB_THREADS");
    unsetenv("TICKREC_WRITE_MARKS");
  }

  static void use_threads(const char* threads) { setenv("TICKREC_JOB_THREADS", threads, 1); }

  // Of the world after each step, mixed with the digest of its messages.
  static Hashes play(PrivateRoom& room, uint64_t first, uint64_t last) {
    Hashes hashes;
    for (uint64_t step = first; step <= last; ++step) {
      const auto digest = static_cast<uint64_t>(room.game().step(Step(step), "").digest);
      hashes.push_back(hash_of(room) ^ digest);
    }
    return hashes;
  }

  static Hashes play(const std::string& library, const char* threads, const char* quirk = "") {
    use_threads(threads);
    PrivateRoom room(library);
    room.create(1, quirk);
    return play(room, 1, kSteps);
  }

  static uint64_t hash_of(const PrivateRoom& room) {
    return static_cast<uint64_t>(capture::hash_from_scratch(room.world()));
  }

  // As a live room tracks them.
  static Hashes tracked_hashes(const std::string& library) {
    use_threads("8");
    Hashes hashes;
    Room room({.game = library,
               .seed = 1,
               .recording = TICKREC_HASH_ONLY,
               .unpaced = true,
               .on_hash = [&](uint64_t, std::optional<uint64_t> hash) {
                 hashes.push_back(hash.value_or(0));
               }});
    for (uint64_t step = 1; step <= kSteps; ++step) room.step();
    return hashes;
  }

  static Hashes true_hashes(const std::string& library) {
    use_threads("1");
    PrivateRoom room(library);
    room.create(1, "");
    Hashes hashes{hash_of(room)};
    for (uint64_t step = 1; step <= kSteps; ++step) {
      room.game().step(Step(step), "");
      hashes.push_back(hash_of(room));
    }
    return hashes;
  }
};

TEST_P(Jobs, EveryByteIsTheSameOnAnyNumberOfThreadsAndInAnyOrder) {
  const Hashes alone = play(crew(GetParam()), "1");
  for (const char* threads : {"2", "3", "7", "16", "find-races"})
    EXPECT_EQ(play(crew(GetParam()), threads), alone) << threads;
}

TEST_P(Jobs, ARestoredWorldHasItsThreadLocalsAndDrawingLeavesThemAlone) {
  Bytes checkpoint;
  Hashes live;
  {
    use_threads("4");
    PrivateRoom room(crew(GetParam()));
    room.create(1, "");
    play(room, 1, 50);
    checkpoint = room.world();
    live = play(room, 51, kSteps);
  }
  use_threads("1");
  PrivateRoom room(crew(GetParam()));
  room.restore(checkpoint);
  EXPECT_EQ(game::unpack_shapes(room.game().draw()).size(), 3);
  EXPECT_EQ(play(room, 51, kSteps), live);
}

TEST_P(Jobs, EveryThreadsWritesAreTrackedByMarksAndWithoutThem) {
  EXPECT_EQ(PrivateRoom(crew(GetParam()), game::Marks::kIfPossible).game().why_unmarked(),
            std::nullopt);
  const Hashes truth = true_hashes(crew(GetParam()));
  EXPECT_EQ(tracked_hashes(crew(GetParam())), truth);
  setenv("TICKREC_WRITE_MARKS", "off", 1);
  EXPECT_EQ(tracked_hashes(crew(GetParam())), truth);
}

INSTANTIATE_TEST_SUITE_P(Builds, Jobs, testing::Values("original", "growing", "unoptimised"));

TEST_F(Jobs, AJobMayCostTheRoomItsMarks) {
  EXPECT_EQ(tracked_hashes(crew("unknown_import")), true_hashes(crew("unknown_import")));
}

TEST_F(Jobs, RunAtOnce) { EXPECT_EQ(play(crew("original"), "2", "meeting").size(), kSteps); }

TEST_F(Jobs, HaveTheStepsFloatingPointModes) {
  EXPECT_EQ(play(crew("original"), "4", "rounding").size(), kSteps);
}

TEST_F(Jobs, WhatTheyKeepDoesNotWasteTheHeap) {
  PrivateRoom room(crew("growing"));
  room.create(1, "");
  play(room, 1, 100);
  const size_t early_bytes = room.world().size();
  for (uint64_t step = 101; step <= 3000; ++step) room.game().step(Step(step), "");
  EXPECT_LE(room.world().size(), early_bytes + (1 << 20));
}

TEST_F(Jobs, TheFirstThatFailsGivesTheReason) {
  for (const char* threads : {"1", "16", "find-races"}) {
    EXPECT_THAT([&] { play(crew("original"), threads, "fails"); },
                ThrowsMessage<Error>(HasSubstr("in step 3: worker 50")));
    EXPECT_THAT([&] { play(crew("original"), threads, "throws"); },
                ThrowsMessage<Error>(HasSubstr("a job threw an exception: on strike")));
    EXPECT_THAT([&] { play(crew("original"), threads, "fibre"); },
                ThrowsMessage<Error>(HasSubstr("switched to a fibre")));
  }
}

TEST_F(Jobs, ANumberOfThreadsOutOfRangeIsRefused) {
  for (const char* threads : {"0", "17", "4x", ""}) {
    EXPECT_THAT([&] { play(crew("original"), threads); },
                ThrowsMessage<Error>(HasSubstr("a number from 1 to 16")));
  }
}

TEST_F(Jobs, AGameThatIsRefusedAfterItWasLoadedLeavesNoMemoryBehind) {
  constexpr size_t kExceptionPoolBytes = 64 << 10;  // The least that libstdc++ keeps in a game.
  EXPECT_THROW(play(crew("original"), "0"), Error);
  const size_t before = mallinfo2().uordblks;
  for (int count = 0; count < 10; ++count) EXPECT_THROW(play(crew("original"), "0"), Error);
  EXPECT_LT(mallinfo2().uordblks, before + kExceptionPoolBytes);
}

}  // namespace
}  // namespace tickrec
