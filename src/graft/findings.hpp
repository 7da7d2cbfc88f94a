#pragma once

#include <vector>

#include "graft/obstacle.hpp"

namespace tickrec::graft {

// The advice for another layout.
constexpr const char* kKeepDeclarations =
    "Leave that declaration as it was, or use `tickrec rebase` to move the mark to an unfixed "
    "build "
    "that has the new one.";

// What the conditions make of the two builds, before any world is known.
struct Findings {
  // An obstacle in some worlds, by a range of the recorded build's addresses.
  struct Conditional {
    uint64_t address;
    uint64_t size;
    Obstacle obstacle;
  };

  std::vector<Obstacle> obstacles;
  std::vector<Conditional> if_pointed_to;
  std::vector<Conditional> if_written;  // It no longer has its first value.
  std::vector<std::string> new_globals;
};

}  // namespace tickrec::graft
