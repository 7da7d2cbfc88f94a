#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "os/loop.hpp"

namespace tickrec::simulation {

// The state of one thing that people change, such as a mark. A missing key reads as empty.
using Registers = std::map<std::string, std::string>;

// One request about that thing, as its sender saw it.
struct Operation {
  std::string text;  // For the report.
  os::Time began;
  os::Time ended;  // When the answer came, or the sender gave up.
  // Whether one server with this state would have given the answer. If so, makes the change.
  std::function<bool(Registers&)> apply;
  // If not, it may have taken effect at any time since it began, or never.
  bool answered = true;
  // Rule 27: once it has been given up, it cannot follow a change that began later, if the `kind`
  // of that is one which it would undo.
  std::string kind;
  std::set<std::string> would_undo;
  // These three only shorten the search. The first has values that it needs, and that never come
  // back once they are replaced. The second has the keys that it always gives a new value.
  Registers needs;
  std::set<std::string> replaces;
  bool only_reads = false;
};

// Looks for one order of the operations that keeps to their times and explains every answer,
// starting from empty registers. If there is none, says which answer the longest order leaves out.
std::optional<std::string> find_unexplained(std::vector<Operation> history);

}  // namespace tickrec::simulation
