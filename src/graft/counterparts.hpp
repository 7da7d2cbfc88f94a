// Pairs the symbols of two builds by their names.
#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "graft/build.hpp"

namespace tickrec::graft {

// A symbol's name without the numbers that a compiler gives by position: to lambdas, to C's
// statics, and to its own copies of a function.
std::string stem_of(std::string_view name);

class Counterparts {
 public:
  // Symbols that only their order tells apart, such as the lambdas of one function.
  struct Siblings {
    std::vector<const elf::Symbol*> recorded, patched;
  };

  Counterparts(const Build& recorded, const Build& patch);

  // Of a symbol of either build. Null if it has none.
  const elf::Symbol* of(const elf::Symbol& symbol) const;
  const std::vector<Siblings>& siblings() const { return siblings_; }

 private:
  void pair(const elf::Symbol* recorded, const elf::Symbol* patched);
  void pair_in_order(Siblings group);

  std::unordered_map<const elf::Symbol*, const elf::Symbol*> pairs_;
  std::vector<Siblings> siblings_;
};

}  // namespace tickrec::graft
