// A game that writes a file and reads it back in step 180, 1180 and so on.
// Its patch writes something else.
//
// Its config is "STEP WRITTEN READ": when it writes, and the two paths. With 0, only the patch
// writes.
#include <filesystem>
#include <fstream>
#include <sstream>

#include "tickrec/game.hpp"

namespace scribe {

struct World {
  World(uint64_t, std::string_view config) {
    std::istringstream(std::string(config)) >> writing_step >> written_path >> read_path;
    // So that the folder is known to be there for a file which only the patch writes.
    if (!exists(std::filesystem::path(written_path).parent_path())) tickrec_fail("no folder");
  }

  void step(uint64_t number, tickrec::Actions) {
    if (number == writing_step) save(SAVED);
    if (number == 50 && writing_step == 0 && SAVED == 2) save(SAVED);
    if (number % 1000 == 180) loaded = load();
    if (number != 190) return;
    const size_t files = count_files();
    std::ofstream(written_path + ".new") << number;
    if (count_files() != files + 1) tickrec_fail("it lists stale names");
    for (const int value : {7, 8}) {
      save(value);
      if (load() != value) tickrec_fail("it reads stale bytes");
    }
  }

  void save(int value) const { std::ofstream(written_path) << value; }
  int load() const {
    int value = 0;
    std::ifstream(read_path) >> value;
    return value;
  }
  size_t count_files() const {
    const auto folder = std::filesystem::path(read_path).parent_path();
    return std::distance(std::filesystem::directory_iterator(folder), {});
  }

  uint64_t writing_step = 0;
  std::string written_path;
  std::string read_path;
  int loaded = 0;
};

}  // namespace scribe

TICKREC_GAME(scribe::World, "scribe", 30);
