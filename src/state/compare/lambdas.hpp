#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "state/types/program.hpp"

namespace tickrec::types {

class BuildPair;

// The name without its lambdas' numbers: gcc writes "{lambda(int)#2}", and clang also "$_2".
// Empty if it has none.
std::string family_name(const elf::Symbol& symbol);

// A lambda's symbols have only its number to go by, so after a patch that adds, removes or reorders
// lambdas, a name may mean another one.
class Lambdas {
 public:
  // What is taken for a swap of two: that both have other code, or that it looks more like the
  // other's.
  enum class Sign : uint8_t { kBothEdited, kLikeness };

  explicit Lambdas(BuildPair& builds, Sign sign = Sign::kBothEdited)
      : builds_(builds), sign_(sign) {}

  // Whether this symbol of the original is a lambda's, and its namesake may not be the same one's.
  bool may_be_renumbered(const elf::Symbol& symbol);

 private:
  // Symbols whose names differ only in lambdas' numbers, by name.
  using Family = std::map<std::string_view, const elf::Symbol*>;
  using Families = std::map<std::string, Family>;

  static constexpr int kSameCode = 2;  // The greatest likeness().

  static Families families_of(const Program& program);
  bool is_swapped(const elf::Symbol& symbol, const std::string& family) const;
  bool is_of_swapped_lambda(const elf::Symbol& symbol);
  int likeness(const elf::Symbol& original, const elf::Symbol& patched) const;

  BuildPair& builds_;
  const Sign sign_;
  std::optional<Families> original_families_;
  std::optional<Families> patched_families_;
  std::set<const elf::Symbol*> cleared_;
  std::optional<std::vector<std::string>> swapped_;  // The names of those lambdas.
};

}  // namespace tickrec::types
