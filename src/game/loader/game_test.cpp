#include "game/loader/game.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <clocale>

#include "base/error.hpp"
#include "base/files.hpp"
#include "game/loader/private_room.hpp"

namespace tickrec::game {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string kZoo = TICKREC_BUILD_DIR "/tests/games/zoo_original.so";

Bytes order(BytesView text) {
  Bytes packed;
  append_action(packed, {.client = 7, .data = text});
  return packed;
}

std::vector<MessageDigest> play(PrivateRoom& room, uint64_t first, uint64_t last) {
  std::vector<MessageDigest> digests;
  for (uint64_t step = first; step <= last; ++step) {
    digests.push_back(room.game().step(Step(step), order(step % 3 == 0 ? "word" : "2")).digest);
  }
  return digests;
}

TEST(Game, ARestoredWorldPlaysOnByteForByte) {
  Bytes checkpoint;
  Bytes live;
  std::vector<MessageDigest> digests;
  {
    PrivateRoom room(kZoo);
    room.create(1, "");
    play(room, 1, 50);
    checkpoint = room.world();
    digests = play(room, 51, 200);
    live = room.world();
  }
  PrivateRoom room(kZoo);
  room.restore(checkpoint);
  EXPECT_EQ(play(room, 51, 200), digests);
  EXPECT_TRUE(room.world() == live);
}

TEST(Game, MessagesComeOutInOrder) {
  PrivateRoom room(kZoo);
  room.create(1, "");
  const auto messages = unpack_messages(room.game().step(Step(1), order("word")).packed);
  ASSERT_EQ(messages.size(), 2);
  EXPECT_EQ(messages[0].client, 7);
  EXPECT_EQ(messages[0].data, "not a number");
  EXPECT_EQ(messages[1].data, "otter roar 1 t");
}

TEST(Game, DrawingLeavesTheWorldAlone) {
  PrivateRoom room(kZoo);
  room.create(1, "");
  const Bytes before(room.world());
  const std::vector<Shape> shapes = unpack_shapes(room.game().draw());
  ASSERT_EQ(shapes.size(), 4);
  EXPECT_THAT(shapes[3].text, HasSubstr("animals[3]"));
  EXPECT_TRUE(room.world() == before);
}

TEST(Game, FailuresNameTheirStepAndCause) {
  PrivateRoom room(kZoo);
  room.create(1, "");
  EXPECT_THAT([&] { room.game().step(Step(1), order("throw")); },
              ThrowsMessage<Error>(HasSubstr("step 1: it threw an exception: the gate is open")));
  EXPECT_THAT([&] { room.game().step(Step(2), order("hoard")); },
              ThrowsMessage<Error>(HasSubstr("step 2: its world is full")));
}

TEST(Game, TheServersLocaleStaysOutOfTheGame) {
  const locale_t utf8 = newlocale(LC_ALL_MASK, "C.UTF-8", nullptr);
  const locale_t before = uselocale(utf8);
  PrivateRoom room(TICKREC_BUILD_DIR "/tests/games/borrower_original.so");
  room.create(1, "locale");
  EXPECT_NO_THROW(play(room, 1, 2));
  EXPECT_EQ(uselocale(before), utf8);
  freelocale(utf8);
}

TEST(Game, AProcessRunsOneAtATime) {
  PrivateRoom room(kZoo);
  room.create(1, "");
  EXPECT_THAT([] { Game second(kZoo); }, ThrowsMessage<Error>(HasSubstr("one room at a time")));
  play(room, 1, 2);
}

TEST(Game, OtherFilesAreRefusedBeforeTheyRun) {
  EXPECT_THAT([] { Game game("/proc/self/exe"); },
              ThrowsMessage<Error>(HasSubstr("build it with tickrec_add_game")));
  const std::string cut = fmt::format("{}cut-{}.so", testing::TempDir(), getpid());
  write_file(cut, read_file(kZoo).substr(0, 100'000));
  EXPECT_THAT([&] { Game game(cut); }, ThrowsMessage<Error>(HasSubstr("cut short")));
  std::filesystem::remove(cut);
}

}  // namespace
}  // namespace tickrec::game
