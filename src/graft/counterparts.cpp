#include "graft/counterparts.hpp"

#include <algorithm>
#include <set>
#include <tuple>

namespace tickrec::graft {
namespace {

using Symbols = std::vector<const elf::Symbol*>;

constexpr std::string_view kDigits = "0123456789";

Symbols symbols_of(const Build& build) {
  return build.symbols_in(ingame::kLibraryAddress, ingame::kWorldLimitAddress);
}

// C's statics have only their own names, so the debug information says whose they are.
std::string function_of(const Build& build, const elf::Symbol& symbol) {
  if (symbol.kind != elf::Symbol::Kind::kObject || symbol.name.starts_with("_Z")) return "";
  const types::Catalogue::Global* const global = build.program().types().global(symbol);
  return global != nullptr ? global->function : "";
}

}  // namespace

std::string stem_of(std::string_view name) {
  name = name.substr(0, std::min(name.find(".lto_priv."), name.find(".llvm.")));
  const size_t lambda = name.find("Ul");
  std::string stem;
  for (size_t at = 0; at < name.size();) {
    const size_t begin = std::min(name.find_first_of(kDigits, at), name.size());
    const size_t end = std::min(name.find_first_not_of(kDigits, begin), name.size());
    const std::string_view before = name.substr(0, begin), after = name.substr(end);
    // As in "count.3", in GCC's "UlvE0_", and in Clang's "3$_0".
    const bool is_position = (before.ends_with('.') && (after.empty() || after.starts_with('.'))) ||
                             (lambda < begin && before.ends_with('E') && after.starts_with('_') &&
                              !after.starts_with("_M_") && !after.starts_with("_FUN")) ||
                             before.ends_with("$_") || after.starts_with("$_");
    stem += name.substr(at, (is_position ? begin : end) - at);
    at = end;
  }
  while (stem.ends_with('.')) stem.pop_back();
  return stem;
}

Counterparts::Counterparts(const Build& recorded, const Build& patch) {
  using Groups = std::unordered_map<std::string, Siblings>;
  const auto group_by = [&](const auto& key_of) {
    Groups groups;
    for (const elf::Symbol* symbol : symbols_of(recorded)) {
      if (of(*symbol) == nullptr) groups[key_of(recorded, *symbol)].recorded.push_back(symbol);
    }
    for (const elf::Symbol* symbol : symbols_of(patch)) {
      if (of(*symbol) == nullptr) groups[key_of(patch, *symbol)].patched.push_back(symbol);
    }
    return groups;
  };

  // A source file that only one build has may be the other's, renamed.
  const std::set recorded_sources(recorded.file().sources().begin(),
                                  recorded.file().sources().end());
  std::set<std::string_view> shared_sources;
  for (const std::string_view source : patch.file().sources()) {
    if (recorded_sources.contains(source)) shared_sources.insert(source);
  }
  const auto scope_of = [&](const elf::Symbol& symbol) {
    return shared_sources.contains(symbol.source) ? symbol.source : "";
  };

  for (auto& [key, group] : group_by([&](const Build& build, const elf::Symbol& symbol) {
         return fmt::format("{} {} {}", stem_of(symbol.name), scope_of(symbol),
                            function_of(build, symbol));
       })) {
    pair_in_order(std::move(group));
  }
  // A variable is the same one though it becomes static, or its function gets another parameter.
  for (const auto& [key, group] : group_by([&](const Build& build, const elf::Symbol& symbol) {
         return symbol.kind == elf::Symbol::Kind::kObject
                    ? types::path_name(symbol) + " " + function_of(build, symbol) + " " +
                          stem_of(symbol.name.substr(
                              std::min(symbol.name.find('.'), symbol.name.size())))
                    : stem_of(symbol.name);
       })) {
    if (group.recorded.size() != 1 || group.patched.size() != 1) continue;
    const std::string_view before = scope_of(*group.recorded[0]),
                           after = scope_of(*group.patched[0]);
    if (before == after || before.empty() || after.empty())
      pair(group.recorded[0], group.patched[0]);
  }
}

void Counterparts::pair(const elf::Symbol* recorded, const elf::Symbol* patched) {
  if (recorded->kind != patched->kind || pairs_.contains(recorded)) return;
  pairs_[recorded] = patched;
  pairs_[patched] = recorded;
}

void Counterparts::pair_in_order(Siblings group) {
  if (group.recorded.empty() || group.patched.empty()) return;
  const auto name_of = [](const elf::Symbol* symbol) {
    return std::pair(symbol->name.size(), symbol->name);  // So that 9 comes before 10.
  };
  for (Symbols* side : {&group.recorded, &group.patched}) {
    std::ranges::sort(*side, {}, [&](const elf::Symbol* symbol) {
      return std::pair(name_of(symbol), symbol->number);
    });
  }
  for (size_t i = 0; i < group.patched.size(); ++i) {
    const elf::Symbol* const patched = group.patched[i];
    const auto namesakes = std::ranges::equal_range(group.recorded, name_of(patched), {}, name_of);
    if (group.recorded.size() == group.patched.size()) {
      pair(group.recorded[i], patched);
    } else if (namesakes.size() == 1) {
      pair(namesakes.front(), patched);
    }
  }
  if (group.recorded.size() + group.patched.size() > 2) siblings_.push_back(std::move(group));
}

const elf::Symbol* Counterparts::of(const elf::Symbol& symbol) const {
  const auto found = pairs_.find(&symbol);
  return found != pairs_.end() ? found->second : nullptr;
}

}  // namespace tickrec::graft
