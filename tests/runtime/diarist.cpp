// A game with a file logger in an OutsideWorld scope. Like spdlog's, it throws if it has no file.
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "expect.hpp"

namespace diarist {

namespace fs = std::filesystem;

TICKREC_OUTSIDE std::ofstream* log = nullptr;

void open_log() {
  const fs::path folder = fs::absolute("logs/today");
  fs::create_directories(folder);
  EXPECT(fs::is_directory(folder));
  for (const auto& old : fs::directory_iterator(folder)) fs::remove(old);
  const int trace = open("logs/trace", O_RDWR | O_CREAT, 0600);
  EXPECT(ftruncate(trace, 1) == 0);
  *static_cast<char*>(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, trace, 0)) = 1;
  log = new std::ofstream;
  log->exceptions(std::ios::failbit | std::ios::badbit);
  log->open(folder / "game.log", std::ios::app);
}

void rotate_log() {
  const fs::path path = fs::absolute("logs/today/game.log");
  delete std::exchange(log, nullptr);
  EXPECT(fs::file_size(path) < 1'000'000);
  fs::remove("logs/old.log");
  fs::rename(path, "logs/old.log");
  EXPECT(!fs::exists(path) && fs::exists("logs/old.log"));
  FILE* const note = fdopen(open("logs/rotated", O_WRONLY | O_CREAT, 0600), "w");
  EXPECT(note != nullptr && flock(fileno(note), LOCK_EX) == 0 && std::fputs("yes", note) >= 0);
  EXPECT(std::fflush(note) == 0 && fsync(fileno(note)) == 0 && std::fclose(note) == 0);
}

struct World {
  World(uint64_t, std::string_view) {}

  void step(uint64_t number, tickrec::Actions) {
    sum += number;
    const tickrec::OutsideWorld outside;
    if (log == nullptr) open_log();
    *log << "step " << number << '\n' << std::flush;
    if (number == 150) rotate_log();
  }

  uint64_t sum = 0;
};

}  // namespace diarist

TICKREC_GAME(diarist::World, "diarist", 30);
