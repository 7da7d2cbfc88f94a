#include "game/io/game_io.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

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

}  // namespace
}  // namespace tickrec::game
