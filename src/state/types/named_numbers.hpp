#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

namespace tickrec::types {

class DebugIndex;

// A #define or a constant that stands for a plain integer.
struct NamedNumber {
  std::string name;
  int64_t value;
};
using NamedNumbers = std::vector<NamedNumber>;

// Those that are declared together are listed together, in their order. Only -g3 keeps macros,
// and Clang's needs -fdebug-macro and DWARF 5 too. `numbered_templates` gets the names of those to
// which one gives its line or a count.
NamedNumbers read_named_numbers(const DebugIndex& index, std::set<std::string>& numbered_templates);

}  // namespace tickrec::types
