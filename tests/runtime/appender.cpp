// Makes the same random calls on two files as a game and, with PLAIN, as an ordinary program. It
// prints each result.
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <random>
#include <string>
#include <utility>

#ifndef PLAIN
#include <tickrec/game.hpp>
#endif

namespace appender {

struct World {
  void step() {
    for (int count = 0; count < 40; ++count) {
      std::array<char, 8> bytes{};
      const int64_t result = call(files[below(4)], bytes.data());
      std::printf("> %ld %s\n", result, bytes.data());
    }
    std::fflush(stdout);
  }

  int below(int limit) { return static_cast<int>(dice() % limit); }

  int64_t call(int& file, char* bytes) {
    constexpr std::array kFlags{O_RDWR,   O_RDWR | O_APPEND, O_WRONLY | O_APPEND,
                                O_RDONLY, O_WRONLY,          O_RDWR | O_TRUNC};
    const int size = below(8), offset = below(20), choice = below(12);
    const std::string text(size, static_cast<char>('a' + offset));
    if (file < 0) {
      file = open(size % 2 == 0 ? "a" : "b", kFlags[choice % 6] | O_CREAT, 0600);
      return 0;
    }
    switch (below(12)) {
      case 0:
        return close(std::exchange(file, -1));
      case 1:
        return read(file, bytes, size);
      case 2:
        return lseek(file, offset - 3, choice % 3);
      case 3:
        return pwrite(file, text.data(), size, offset);
      case 4:
        return pread(file, bytes, size, offset);
      case 5:
        return ftruncate(file, offset);
      case 6:
        return fcntl(file, F_SETFL, choice % 2 == 0 ? O_APPEND : 0);
      case 7:
        if (int& other = files[choice % 4]; other < 0) other = dup(file);
        return 0;
      case 8:
      case 9:
        return lseek(file, 0, SEEK_CUR);
      default:
        return write(file, text.data(), size);
    }
  }

  std::mt19937 dice{1};
  std::array<int, 4> files{-1, -1, -1, -1};
};

}  // namespace appender

#ifdef PLAIN
int main() {
  appender::World world;
  for (int count = 0; count < 200; ++count) world.step();
}
#else
struct Game : appender::World {
  Game(uint64_t, std::string_view) {}
  void step(uint64_t, tickrec::Actions) { World::step(); }
};
TICKREC_GAME(Game, "appender", 30);
#endif
