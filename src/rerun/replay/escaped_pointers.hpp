#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "game/runtime/exchange.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::rerun {

struct EscapedPointers {
  // Clauses such as "log points into libc.so.6". Each list has only the first few.
  std::vector<std::string> certain;
  // In undescribed memory, and to an action or the config. Those have the same address in every
  // process, and unset bytes pick it up from the stack, so it matters only if the game follows it.
  std::vector<std::string> to_actions;
  std::vector<uint64_t> words_to_actions;  // The addresses of all of them.
};

// Each word of `world` that points to memory of process `pid` which a restore does not bring back.
// Without a process, to any address at which one may have such memory. No step has had more than
// `most_actions`. What is declared as a number too narrow for an address is taken for none.
EscapedPointers escaped_pointers(const types::WorldView& world, std::optional<pid_t> pid,
                                 size_t most_actions = ingame::Exchange::kMostActions);

}  // namespace tickrec::rerun
