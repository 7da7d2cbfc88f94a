#pragma once

#include <map>
#include <string>
#include <vector>

#include "game/elf/file.hpp"

namespace tickrec::doctor {

// Which functions of a library call which others, or take their addresses.
class CallGraph {
 public:
  explicit CallGraph(const elf::File& library);

  // The game's own functions that use an import's slot or a function of the runtime, directly or
  // through the runtime.
  std::vector<std::string> users_of(uint64_t address) const;

 private:
  const elf::File& library_;
  std::multimap<uint64_t, uint64_t> mentions_;  // From a target to the places that mention it.
};

// Safe for a terminal. A part of a function, such as NAME.cold, has the name of the whole.
std::string source_name(const elf::Symbol& function);

// Whether the symbol belongs to the C++ runtime or to tickrec, rather than to the game.
bool is_runtime(const elf::Symbol& symbol);

}  // namespace tickrec::doctor
