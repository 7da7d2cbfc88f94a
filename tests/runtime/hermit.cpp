// An engine that owns its memory, and keeps its files open. It opens one when it has none.
#include <cstring>
#include <fstream>

#include "expect.hpp"

namespace hermit {

struct Engine {
  Engine() = default;
  Engine(uint64_t, std::string_view config) : state{0, config == "header", config == "whole"} {
    std::ofstream("level.pak") << std::string(100'000, 'L');
    other = std::fopen("level.pak", "r+");  // So that a restored one has other slots.
  }

  void step(uint64_t number, tickrec::Actions) {
    if (log == nullptr) log = std::fopen("game.log", "a");
    if (level == nullptr) {
      level = std::fopen("level.pak", "r");
      if (state.checks_header) check_ends();
      while (state.reads_all && std::getc(level) != EOF) continue;
    }
    std::fprintf(log, "step %lu\n", number);
    state.sum += std::ftell(log);
    if (number % 7 == 0 && std::fseek(level, static_cast<int64_t>(number), SEEK_SET) == 0)
      state.sum += std::getc(level);
  }

  void check_ends() const {
    char header[5000] = {};
    EXPECT(std::getc(level) == 'L' && std::fread(header, sizeof header, 1, level) == 1);
    EXPECT(header[sizeof header - 1] == 'L' && std::fseek(level, -1, SEEK_END) == 0);
    EXPECT(std::getc(level) == 'L' && std::getc(level) == EOF);
  }

  void save() const { tickrec::save(state); }
  static Engine* load(std::string_view bytes) {
    auto* const engine = new Engine;
    std::memcpy(&engine->state, bytes.data(), sizeof engine->state);
    return engine;
  }

  struct Saved {
    uint64_t sum, checks_header, reads_all;
  } state{};
  FILE *level = nullptr, *log = nullptr, *other = nullptr;
};

}  // namespace hermit

TICKREC_GAME(hermit::Engine, "hermit", 30);
