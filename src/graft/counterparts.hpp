// Pairs the symbols of two builds by their names.
#pragma once

#include <functional>
#include <string>
#include <unordered_map>
#include <vector>

#include "graft/build.hpp"

namespace tickrec::graft {

// A symbol's name without the numbers that a compiler gives by position: to lambdas, to C's
// statics, and to its own copies of a function.
std::string stem_of(std::string_view name);

// The last lambda that a symbol's name has.
struct Lambda {
  std::string function;  // That it is written in.
  std::string label;     // With its number.

  auto operator<=>(const Lambda&) const = default;
};
std::optional<Lambda> lambda_of(const elf::Symbol& symbol);

class Counterparts {
 public:
  // Symbols that only their order tells apart, such as the lambdas of one function.
  struct Siblings {
    std::vector<const elf::Symbol*> recorded, patched;
  };

  using AreAlike = std::function<bool(const elf::Symbol& recorded, const elf::Symbol& patched)>;

  Counterparts() = default;
  Counterparts(const Build& recorded, const Build& patch, const AreAlike& are_alike);

  // Of a symbol of either build. Null if it has none.
  const elf::Symbol* of(const elf::Symbol& symbol) const;
  const std::vector<Siblings>& siblings() const { return siblings_; }

 private:
  void pair(const elf::Symbol* recorded, const elf::Symbol* patched);
  void pair_in_order(Siblings group, const std::map<Lambda, Lambda>& former_lambdas);

  std::unordered_map<const elf::Symbol*, const elf::Symbol*> pairs_;
  std::vector<Siblings> siblings_;
};

}  // namespace tickrec::graft
