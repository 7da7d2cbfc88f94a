#pragma once

#include <cstdint>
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

// Those that are declared together are listed together, in their order. Only gcc's -g3 keeps
// macros.
NamedNumbers read_named_numbers(const DebugIndex& index);

}  // namespace tickrec::types
