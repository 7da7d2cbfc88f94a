#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "game/elf/file.hpp"

namespace tickrec::doctor {

// Which functions of a library mention which others. It decodes no instructions: any bytes of code
// that look like a relative address, and lead exactly to a function or an import, are a mention.
class CallGraph {
 public:
  explicit CallGraph(const elf::File& library);

  // The game's own functions that use an import's slot or a function of the runtime, directly or
  // through the runtime.
  std::vector<std::string> users_of(uint64_t address, bool through_runtime = true) const;

 private:
  void find_mentions(const std::set<uint64_t>& targets);

  const elf::File& library_;
  std::multimap<uint64_t, uint64_t> mentions_;  // From a target to the places that mention it.
};

// Whether the symbol belongs to the C++ runtime or to tickrec, rather than to the game.
bool is_runtime(const elf::Symbol& symbol);

}  // namespace tickrec::doctor
