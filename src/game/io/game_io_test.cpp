#include "game/io/game_io.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "game/io/first_files.hpp"
#include "game/loader/private_room.hpp"

namespace tickrec::game {
namespace {

using Runs = std::map<uint64_t, std::string>;

Runs runs_in(BytesView readings) {
  Runs runs;
  for (const Reading& reading : unpack_readings(readings)) {
    if (reading.kind == ReadingKind::kBytes) runs.emplace(reading.number, reading.answer);
  }
  return runs;
}

// By fgets(), fread(), fscanf(), pread() and std::getline().
TEST(GameIo, RecordNoMoreOfAFileThanTheGameRead) {
  const Runs words{
      {0, "first\n"}, {1000, "second"}, {1100, "third "}, {5000, "fourth"}, {6000, "fifth\n"}};
  std::string text(20'000, '#');
  for (const auto& [offset, word] : words) text.replace(offset, word.size(), word);
  const std::filesystem::path folder = testing::TempDir() + "clerk-" + std::to_string(getpid());
  std::filesystem::create_directory(folder);
  std::ofstream(folder / "secrets") << text;

  PrivateRoom room(TICKREC_BUILD_DIR "/tests/rerun/clerk_original.so");
  Bytes readings;
  room.game().io().log_to(readings);
  room.create(1, "pieces " + folder.string());
  std::filesystem::remove_all(folder);
  EXPECT_EQ(runs_in(readings), words);
}

TEST(GameIo, RefusesACallThatIsNotDeclared) {
  GameIo io;
  const auto unknown = static_cast<ingame::Request>(UINT32_MAX);
  EXPECT_EQ(io.answer(unknown, "path", 0, nullptr, 0, nullptr), -ENOSYS);
  io.begin_recorded({});
  EXPECT_EQ(io.answer(unknown, "path", 0, nullptr, 0, nullptr), -ENOSYS);
}

// A room makes one folder beside an older one. A play that no room has played then makes others.
TEST(GameIo, SimulatesOnlyWhatFollowsFromTheRecording) {
  const std::filesystem::path folder = testing::TempDir() + "saves-" + std::to_string(getpid());
  std::filesystem::create_directories(folder / "older");
  const auto make = [&](GameIo& io, const char* name) {
    return io.answer(ingame::Request::kMakeFolder, (folder / name).c_str(), 0700, nullptr, 0,
                     nullptr);
  };
  Bytes step, usual;
  GameIo room, play;
  room.log_to(step);
  room.begin_live({});
  ASSERT_EQ(make(room, "first"), 0);
  room.end_step();
  std::filesystem::remove_all(folder);
  EXPECT_EQ(step.find("older"), step.npos);

  const PrivateRoom loaded(TICKREC_BUILD_DIR "/tests/rerun/clerk_original.so");
  FirstFiles::of(std::array{BytesView(step)}).append_to(usual);
  play.simulate_other_play(usual);
  play.note_restored_world();
  play.begin_recorded({});
  EXPECT_EQ(make(play, "second"), 0);
  EXPECT_EQ(make(play, "second"), -EEXIST);
  EXPECT_EQ(make(play, "older"), -EEXIST);
  EXPECT_EQ(make(play, "missing/inner"), -ENOENT);
  const ingame::FileHandle log{0, O_WRONLY | O_CREAT};
  EXPECT_EQ(play.answer(ingame::Request::kOpen, (folder / "older").c_str(), 0600, nullptr, 0, &log),
            -EISDIR);
  EXPECT_EQ(play.take_unrecorded(), std::nullopt);
  EXPECT_EQ(make(play, "older/inner"), ingame::kUnrecorded);
  EXPECT_NE(play.take_unrecorded(), std::nullopt);
}

}  // namespace
}  // namespace tickrec::game
