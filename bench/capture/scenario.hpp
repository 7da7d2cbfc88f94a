#pragma once

#include <optional>
#include <string_view>

#include "pages.hpp"

namespace tickrec::bench {

struct Scenario {
  std::string_view name;
  double world_mb;
  std::optional<Pattern> pattern;  // Of pages_game.cpp. With none, the game is Brawl.
  uint64_t pages = 0;              // Written by a step.
  int rooms = 1;
  bool in_phase = false;  // Whether the rooms all step at the same instant.
  int cores = 1;
  int hogs = 0;  // Processes that compute without pause on the same cores, as a re-run does.
};

// What the command line chooses for every scenario.
struct Course {
  int steps = 300;
  int first_core = 0;
};

}  // namespace tickrec::bench
