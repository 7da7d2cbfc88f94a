#include "state/compare/lambdas.hpp"

#include <algorithm>
#include <ranges>

#include "state/compare/code_comparer.hpp"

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
  if (!original_families_) original_families_ = families_of(builds_.program(kOriginal));
  if (!patched_families_) patched_families_ = families_of(builds_.program(kPatched));
  if (std::ranges::equal(std::views::keys((*original_families_)[name]),
                         std::views::keys((*patched_families_)[name])) &&
      !is_swapped(symbol, name) && !is_of_swapped_lambda(symbol)) {
    return false;
  }
  cleared_.erase(&symbol);
  return true;
}

// The numbers are the same after a swap, but two of them then have other code. So they do if both
// are edited, and nothing tells that from a swap with an edit.
bool Lambdas::is_swapped(const elf::Symbol& symbol, const std::string& family) const {
  const Family& before = original_families_->at(family);
  const auto after = patched_families_->find(family);
  if (after == patched_families_->end() || !after->second.contains(symbol.name)) return false;
  const int to_own = likeness(symbol, *after->second.at(symbol.name));
  return to_own < kSameCode &&
         std::ranges::any_of(
             after->second,
             [&](const auto& other) {
               if (other.first == symbol.name || !before.contains(other.first)) return false;
               const int others_to_own = likeness(*before.at(other.first), *other.second);
               return sign_ == Sign::kBothEdited
                          ? others_to_own < kSameCode
                          : likeness(symbol, *other.second) > std::max(to_own, others_to_own);
             });
}

// What the world points to may only call the lambda's body, and look as any other's does.
bool Lambdas::is_of_swapped_lambda(const elf::Symbol& symbol) {
  if (!swapped_) {
    swapped_.emplace();
    for (const auto& [name, family] : *original_families_) {
      if (name.find("::operator()") == std::string::npos) continue;
      for (const elf::Symbol* body : std::views::values(family)) {
        if (!is_swapped(*body, name)) continue;
        const std::string whole = elf::demangle(body->name);
        swapped_->push_back(whole.substr(0, whole.rfind("::operator()")));
      }
    }
  }
  const std::string name = elf::demangle(symbol.name);
  return std::ranges::any_of(
      *swapped_, [&](const std::string& lambda) { return name.find(lambda) != std::string::npos; });
}

Lambdas::Families Lambdas::families_of(const Program& program) {
  Families families;
  for (const elf::Symbol& symbol : program.file().symbols()) {
    if (const std::string name = family_name(symbol); !name.empty())
      families[name][symbol.name] = &symbol;
  }
  return families;
}

// 1 for other code of the same size.
int Lambdas::likeness(const elf::Symbol& original, const elf::Symbol& patched) const {
  if (original.kind != elf::Symbol::Kind::kFunction) return kSameCode;
  if (original.size != patched.size) return 0;
  return have_same_body(builds_, original, patched) ? kSameCode : 1;
}

}  // namespace tickrec::types
