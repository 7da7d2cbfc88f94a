// A game with habits that could make a harmless patch seem to differ. Its config chooses one, and
// each macro that CMakeLists.txt defines makes one patch of it.
#include <fstream>
#include <memory>
#include <vector>

#include "tickrec/game.hpp"

#ifdef TYPED
// Debug information then has their members.
template class std::basic_filebuf<char>;
template class std::basic_ofstream<char>;
#endif

namespace porter {

struct Bag {
  int64_t tag = 0;
  int64_t weight = 20;
};

struct World {
  World(uint64_t, std::string_view config) : habit(config.substr(0, config.find(' '))) {
    const std::string path(config.substr(config.find(' ') + 1));
    if (habit == "owned") log = std::make_unique<std::ofstream>(path);
    if (habit == "untyped") untyped_log = new std::ofstream(path);
  }

  void step(uint64_t number, tickrec::Actions) {
#ifdef TEMPORARY
    const auto scratch = std::make_unique<volatile char[]>(number == 150 ? 16 : 200);
    scratch[0] = 1;
#endif
    if (log) write(*log, number);
    if (untyped_log != nullptr) write(*static_cast<std::ofstream*>(untyped_log), number);
    if (habit == "dangling" && number % 10 == 0) replace_bag(number);
  }

  // Read as floats, these digits are of an everyday size.
  static void write(std::ostream& log, [[maybe_unused]] uint64_t number) {
#ifdef NEW_LOG
    log << (number < 150 ? "11111111" : "22222222");
#else
    log << "11111111";
#endif
  }

  void replace_bag(uint64_t number) {
    bags.push_back(std::make_unique<Bag>());
    bags.back()->tag = static_cast<int64_t>(number);
    if (bags.size() <= 3) return;
    if (number == 140) last_delivered = bags.front().get();
    bags.erase(bags.begin());
  }

  std::string habit;
  std::unique_ptr<std::ofstream> log;
  void* untyped_log = nullptr;
  std::vector<std::unique_ptr<Bag>> bags;
  const Bag* last_delivered = nullptr;  // It is freed at once.
};

}  // namespace porter

TICKREC_GAME(porter::World, "porter", 30);
