#include "game/compare/lambdas.hpp"

#include <algorithm>
#include <ranges>

namespace tickrec::types {

std::string family_name(const elf::Symbol& symbol) {
  const auto mentions = [&](std::string_view mark) {
    return symbol.name.find(mark) != std::string_view::npos;
  };
  if (!mentions("Ul") && !mentions("$_")) return "";
  const std::string name = elf::demangle(symbol.name);
  std::string family;
  for (const char c : name) {
    const bool is_number =
        c >= '0' && c <= '9' && (family.ends_with('#') || family.ends_with("$_"));
    if (!is_number) family += c;
  }
  return family == name ? "" : family;
}

bool Lambdas::may_be_renumbered(const elf::Symbol& symbol) {
  if (!cleared_.insert(&symbol).second) return false;
  const std::string name = family_name(symbol);
  if (name.empty()) return false;
  if (!original_families_) original_families_ = families_of(original_);
  if (!patched_families_) patched_families_ = families_of(patched_);
  const Family& before = (*original_families_)[name];
  const Family& after = (*patched_families_)[name];

  // The numbers are the same after a swap, but the code then looks more like another one's.
  const auto is_better_match = [&](const auto& other) {
    const int to_ours = likeness(symbol, *other.second);
    return to_ours > likeness(symbol, *after.at(symbol.name)) &&
           to_ours > likeness(*before.at(other.first), *other.second);
  };
  if (std::ranges::equal(std::views::keys(before), std::views::keys(after)) &&
      std::ranges::none_of(after, is_better_match)) {
    return false;
  }
  cleared_.erase(&symbol);
  return true;
}

Lambdas::Families Lambdas::families_of(const Program& program) {
  Families families;
  for (const elf::Symbol& symbol : program.file().symbols()) {
    if (const std::string name = family_name(symbol); !name.empty())
      families[name][symbol.name] = &symbol;
  }
  return families;
}

// 2 for the same code, 1 for code of the same size, and otherwise 0.
int Lambdas::likeness(const elf::Symbol& original, const elf::Symbol& patched) const {
  if (original.kind != elf::Symbol::Kind::kFunction || original.size != patched.size) return 0;
  const bool is_same = original_.file().from(original.address).substr(0, original.size) ==
                       patched_.file().from(patched.address).substr(0, patched.size);
  return is_same ? 2 : 1;
}

}  // namespace tickrec::types
