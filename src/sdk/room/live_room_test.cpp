#include <gmock/gmock.h>

#include <map>

#include "base/files.hpp"
#include "base/limits.hpp"
#include "game/loader/game.hpp"
#include "sdk/capture/page_hash.hpp"
#include "sdk/room/live_room.hpp"
#include "synthetic/rules.hpp"
#include "tickrec/room.hpp"

// What needs a real uplink is in tests/e2e/record/test_room.py.
namespace tickrec {
namespace {

using testing::HasSubstr;
using Hashes = std::map<uint64_t, std::optional<uint64_t>>;

Room::Options zoo(tickrec_recording recording, Hashes* hashes = nullptr) {
  Room::Options options{.game = TICKREC_BUILD_DIR "/tests/games/zoo_original.so",
                        .seed = 5,
                        .recording = recording,
                        .unpaced = true};
  if (hashes != nullptr) {
    options.on_hash = [hashes](uint64_t step, std::optional<uint64_t> hash) {
      EXPECT_TRUE(hashes->emplace(step, hash).second);
    };
  }
  return options;
}

BytesView live_world() {
  const auto& header = *reinterpret_cast<const ingame::WorldHeader*>(game::kWorldAddress);
  return {reinterpret_cast<const char*>(&header), header.heap_end - game::kWorldAddress};
}

void play_until(Room& room, uint64_t last) {
  while (room.step_number() < last) {
    room.add(TICKREC_ACTION_INPUT, 1, 0, std::to_string(room.step_number()));
    room.step();
  }
}

auto fails_with(const char* text) { return testing::ThrowsMessage<RoomError>(HasSubstr(text)); }

TEST(Room, HashingLeavesTheWorldAsItIsWithRecordingOff) {
  Hashes unrecorded;
  {
    Room room(zoo(TICKREC_OFF));
    for (uint64_t step = 0; step <= 50; ++step) {
      play_until(room, step);
      unrecorded[step] = static_cast<uint64_t>(capture::hash_from_scratch(live_world()));
    }
  }
  Hashes hashed;
  Room room(zoo(TICKREC_HASH_ONLY, &hashed));
  play_until(room, 50);
  EXPECT_EQ(hashed, unrecorded);
  EXPECT_EQ(room.stats().steps, 50U);
  EXPECT_EQ(room.session(), "");
}

TEST(Room, GoesOnFromARestoredWorld) {
  const capture::MemoryFile saved("saved", 0);
  Hashes original;
  {
    Room room(zoo(TICKREC_HASH_ONLY, &original));
    play_until(room, 20);
    write_all(saved.fd(), live_world());
    play_until(room, 40);
  }
  Hashes resumed;
  Room::Options options = zoo(TICKREC_HASH_ONLY, &resumed);
  options.world_file = fmt::format("/proc/self/fd/{}", saved.fd());
  options.parent_step = 20;
  Room room(options);
  play_until(room, 40);
  EXPECT_EQ(resumed, Hashes(original.find(20), original.end()));
}

TEST(Room, HeavyStepsBackToBackAreAllHashedIfTheServerAwaitsEach) {
  const synthetic::Config heavy{
      .records = 400'000, .dirty_records = 3000, .pattern = synthetic::Pattern::kScattered};
  Hashes hashes;
  Room::Options options = zoo(TICKREC_HASH_ONLY, &hashes);
  options.game = TICKREC_BUILD_DIR "/games/synthetic/synthetic.so";
  options.config.assign(reinterpret_cast<const char*>(&heavy), sizeof heavy);
  options.unpaced = false;
  Room room(options);
  for (int count = 0; count < 30; ++count) {
    room.step();
    ASSERT_TRUE(room.await_hash(std::chrono::minutes(10)));
  }
  room.finish();
  EXPECT_EQ(room.stats().unhashed_steps, 0U);
  EXPECT_EQ(hashes.at(30), static_cast<uint64_t>(capture::hash_from_scratch(live_world())));
}

TEST(Room, GivesTheMessagesOfEachStep) {
  Room room(zoo(TICKREC_OFF));
  room.add(TICKREC_ACTION_INPUT, 3, 0, "words");
  const std::vector<Room::Message>& messages = room.step();
  ASSERT_EQ(messages.size(), 2U);
  EXPECT_EQ(messages[0].client, 3U);
  EXPECT_EQ(messages[0].data, "not a number");
  EXPECT_EQ(room.step().size(), 1U);
}

TEST(Room, RefusesInputPastALimitAndKeepsTheRest) {
  Room room(zoo(TICKREC_HASH_ONLY));
  const auto add = [&](size_t size) { room.add(TICKREC_ACTION_INPUT, 1, 0, Bytes(size, 'x')); };
  EXPECT_THAT([&] { add(limits::kActionBytes + 1); }, fails_with("the limit is 65536"));
  for (int count = 0; count < 15; ++count) add(limits::kActionBytes);
  EXPECT_THAT([&] { add(limits::kActionBytes); }, fails_with("the limit is 1048576"));
  EXPECT_EQ(room.step().size(), 16U);
}

TEST(Room, CheckpointsEveryHalfSecondAtAnyRate) {
  for (const auto& [rate, steps] : {std::pair(1U, 1U), {30U, 15U}, {UINT32_MAX, 1U << 31}}) {
    Room::Options options = zoo(TICKREC_HASH_ONLY);
    options.steps_per_second = rate;
    EXPECT_EQ(Room(options).get()->recording()->start().checkpoint_steps, steps);
  }
}

TEST(Room, EndsWhenItsGameFails) {
  Room room(zoo(TICKREC_HASH_ONLY));
  room.add(TICKREC_ACTION_ADMIN, 0, 0, "throw");
  EXPECT_THAT([&] { room.step(); }, fails_with("the gate is open"));
  EXPECT_THAT([&] { room.step(); }, fails_with("the room has ended"));
}

TEST(Room, CannotBeMarkedUnlessItIsRecorded) {
  Room room(zoo(TICKREC_HASH_ONLY));
  EXPECT_THAT([&] { room.mark({}); }, fails_with("not recorded"));
  EXPECT_FALSE(room.next_answer());
}

TEST(Room, SaysWhyItCannotOpen) {
  EXPECT_THAT([] { Room({}); }, fails_with("needs a game"));
  Room::Options options = zoo(TICKREC_RECORD);
  options.program = "/no/such/tickrec";
  EXPECT_THAT([&] { Room{options}; }, fails_with("TICKREC_PROGRAM"));
  options.program = "false";
  EXPECT_THAT([&] { Room{options}; }, fails_with("exited with code 1"));
}

TEST(Room, RefusesASecondRoomAndLeavesTheFirstRunning) {
  Room room(zoo(TICKREC_HASH_ONLY));
  EXPECT_THROW(Room(zoo(TICKREC_HASH_ONLY)), RoomError);
  play_until(room, 3);
}

}  // namespace
}  // namespace tickrec
