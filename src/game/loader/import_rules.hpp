// What a game may import. Anything that is not known to give the same result on every machine and
// in every environment is a hazard. The doctor names those that a game has, and a room those that
// it calls.
#pragma once

#include <span>
#include <string_view>

#include "game/elf/file.hpp"

namespace tickrec::game {

struct Hazard {
  const char* kind;
  const char* what;  // Completes "It ...".
  const char* remedy;
  std::string_view imports;  // Patterns for fnmatch(), between spaces.
};

// In the order of reporting. The last takes every import that no other does.
std::span<const Hazard> hazards();

// Null if that library's import is reproducible.
const Hazard* hazard_of(std::string_view import, const elf::File& library);

// Whether tickrec's runtime or the C++ one imports it for work that leaves the world alone. It is
// then a hazard only where the game's own code reaches it.
bool is_runtimes_own(std::string_view import);

}  // namespace tickrec::game
