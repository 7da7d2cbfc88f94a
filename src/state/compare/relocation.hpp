#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "state/compare/literal_ends.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::types {

// A function's static without the number that gcc gives it: C has "count.3", and C++ ends a second
// one of the same name with "_0".
std::string_view stem_of(const elf::Symbol& symbol);
// A template's `<42>` is mangled as "Li42E". Nothing if it has none.
std::optional<std::string> without_int_arguments(std::string_view name);

// Finds, in a patched build, the function, table, global or string literal that an address in the
// original build means.
class Relocation {
 public:
  Relocation(const Program& original, const Program& patched);

  const elf::Symbol* counterpart(const elf::Symbol& original) const;
  // For one with no counterpart: whether that is because any of several could be it.
  bool has_namesakes(const elf::Symbol& original) const;
  // Whether no symbol of the original has this one of the patch's for its counterpart.
  bool is_new(const elf::Symbol& patched) const;

  // For an address that the original holds(). Nothing if the patch has no such thing.
  std::optional<uint64_t> translate(uint64_t address);
  // Whether a word of the original world and one of `patched_world` are equal, or point to the same
  // thing in their libraries.
  bool are_alike(uint64_t original, uint64_t patched, const WorldView& patched_world);
  // Whether these are literals, of which one goes on after a zero as the other does not.
  bool differ_after_a_zero(uint64_t original, uint64_t patched);
  // For two that are not alike: whether only their reading as 16-bit texts tells them apart. Narrow
  // texts of one letter that lie side by side have the very same bytes.
  bool is_one_letter_in_both(uint64_t original, uint64_t patched) const;

 private:
  using ByStem = std::unordered_multimap<std::string_view, const elf::Symbol*>;

  void pair_rescoped_globals();
  void pair_renumbered_instances();
  static std::vector<const elf::Symbol*> duplicate_ids(const ByStem& symbols,
                                                       const elf::Symbol& original);
  const std::vector<uint64_t>& candidates(uint64_t address);
  std::vector<uint64_t> search(uint64_t address) const;

  const Program& original_;
  const Program& patched_;
  std::optional<std::pair<LiteralEnds, LiteralEnds>> literal_ends_;
  ByStem original_symbols_;
  ByStem patched_symbols_;
  std::unordered_map<const elf::Symbol*, const elf::Symbol*> rescoped_;
  std::unordered_map<uint64_t, std::vector<uint64_t>> found_;
};

}  // namespace tickrec::types
