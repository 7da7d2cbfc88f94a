// A game with a heap of a fixed size, whose globals' constructors use the disk.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "expect.hpp"

namespace opener {

int write_and_read() {
  int number = 0;
  std::ofstream("number") << 7;
  std::ifstream("number") >> number;
  return number;
}

const int kLock = open("world.lock", O_WRONLY | O_CREAT | O_EXCL, 0600);
const bool kHasFolder = mkdir("saves", 0700) == 0 && chdir("saves") == 0;
const int kNumber = write_and_read();
FILE* const kLog = std::fopen("start.log", "a");
const int kLogged = std::fputs("constructed\n", kLog);

struct World {
  World(uint64_t, std::string_view) {
    EXPECT(kLock >= 0 && kHasFolder && kNumber == 7 && write(kLock, "mine", 4) == 4);
    std::fputs("created\n", kLog);
  }

  static uint64_t heap_bytes(std::string_view) { return 1 << 20; }
  void step(uint64_t number, tickrec::Actions) { sum += number * write_and_read(); }

  uint64_t sum = 0;
};

}  // namespace opener

TICKREC_GAME(opener::World, "opener", 30);
