// An engine that owns its memory, and keeps its files open. It opens one when it has none.
#include <cstring>
#include <fstream>

#include "expect.hpp"

namespace hermit {

struct Engine {
  Engine() = default;
  Engine(uint64_t, std::string_view config) : state{0, config == "header"} {
    std::ofstream("level.pak") << std::string(1000, 'L');
    other = std::fopen("level.pak", "r+");  // So that a restored one has other slots.
  }

  void step(uint64_t number, tickrec::Actions) {
    if (log == nullptr) log = std::fopen("game.log", "a");
    if (level == nullptr) {
      level = std::fopen("level.pak", "r");
      if (state.checks_header) EXPECT(std::getc(level) == 'L');
    }
    std::fprintf(log, "step %lu\n", number);
    state.sum += std::ftell(log);
    if (number % 7 == 0 && std::fseek(level, static_cast<int64_t>(number), SEEK_SET) == 0)
      state.sum += std::getc(level);
  }

  void save() const { tickrec::save(state); }
  static Engine* load(std::string_view bytes) {
    auto* const engine = new Engine;
    std::memcpy(&engine->state, bytes.data(), sizeof engine->state);
    return engine;
  }

  struct Saved {
    uint64_t sum, checks_header;
  } state{};
  FILE *level = nullptr, *log = nullptr, *other = nullptr;
};

}  // namespace hermit

TICKREC_GAME(hermit::Engine, "hermit", 30);
