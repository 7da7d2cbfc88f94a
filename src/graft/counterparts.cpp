#include "graft/counterparts.hpp"

#include <algorithm>
#include <set>
#include <unordered_set>

namespace tickrec::graft {
namespace {

using Symbols = std::vector<const elf::Symbol*>;

constexpr std::string_view kDigits = "0123456789";

// In a build that is grafted itself, a function's entry comes first, and stands for it.
Symbols symbols_of(const Build& build) {
  Symbols symbols = build.symbols_in(ingame::kLibraryAddress, ingame::kWorldLimitAddress);
  std::unordered_set<uint32_t> numbers;
  std::erase_if(symbols,
                [&](const elf::Symbol* symbol) { return !numbers.insert(symbol->number).second; });
  return symbols;
}

// C's statics have only their own names, so the debug information says whose they are.
std::string function_of(const Build& build, const elf::Symbol& symbol) {
  if (symbol.kind != elf::Symbol::Kind::kObject || symbol.name.starts_with("_Z")) return "";
  const types::Catalogue::Global* const global = build.program().types().global(symbol);
  return global != nullptr ? global->function : "";
}

// By the patch's. Where lambdas have come or gone, the others' code shows which was which.
std::map<Lambda, Lambda> former_lambdas_in(
    const std::unordered_map<std::string, Counterparts::Siblings>& groups,
    const Counterparts::AreAlike& are_alike) {
  constexpr size_t kMostPairs = 1 << 16;
  std::map<Lambda, Lambda> former;
  for (const auto& [key, group] : groups) {
    if (group.recorded.size() == group.patched.size() ||
        group.recorded.size() * group.patched.size() > kMostPairs)
      continue;
    std::multimap<const elf::Symbol*, const elf::Symbol*> alike;  // Both ways.
    for (const elf::Symbol* old : group.recorded) {
      for (const elf::Symbol* now : group.patched) {
        if (now->kind == elf::Symbol::Kind::kFunction && are_alike(*old, *now))
          alike.insert({{old, now}, {now, old}});
      }
    }
    for (const elf::Symbol* now : group.patched) {
      if (alike.count(now) != 1 || alike.count(alike.find(now)->second) != 1 ||
          now->name.find("_M_manager") != BytesView::npos)  // It shows only what is captured.
        continue;
      const auto after = lambda_of(*now), before = lambda_of(*alike.find(now)->second);
      if (before && after) former.emplace(*after, *before);
    }
  }
  return former;
}

}  // namespace

std::optional<Lambda> lambda_of(const elf::Symbol& symbol) {
  const std::string name = elf::demangle(symbol.name);
  const size_t end = std::min(name.rfind("::{lambda("), name.rfind("::$_"));
  if (end == name.npos) return std::nullopt;
  size_t begin = end;
  for (int depth = 0; begin > 0; --begin) {
    const char c = name[begin - 1];
    depth += c == ')' || c == '>' ? 1 : c == '(' || c == '<' ? -1 : 0;
    if (depth < 0 || (depth == 0 && c == ' ' && name.compare(begin, 5, "const") != 0)) break;
  }
  const size_t label_end =
      name.find_first_not_of(kDigits, name.find(name[end + 2] == '$' ? '_' : '#', end) + 1);
  return Lambda{name.substr(begin, end - begin), name.substr(end, label_end - end)};
}

std::string stem_of(std::string_view name) {
  name = name.substr(0, std::min(name.find(".lto_priv."), name.find(".llvm.")));
  // A function's second static of one name ends in "_0", and its twelfth in "__10_".
  if (name.starts_with("_ZZ") || name.starts_with("_ZGVZ")) {
    const std::string_view plain =
        name.substr(0, name.ends_with('_') ? name.rfind("__") : name.rfind('_'));
    if (name.find_first_not_of("_0123456789", plain.size()) == name.npos &&
        elf::demangle(plain) == elf::demangle(name))
      name = plain;
  }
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

Counterparts::Counterparts(const Build& recorded, const Build& patch, const AreAlike& are_alike) {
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

  Groups namesakes = group_by([&](const Build& build, const elf::Symbol& symbol) {
    return fmt::format("{} {} {}", stem_of(symbol.name), scope_of(symbol),
                       function_of(build, symbol));
  });
  const std::map<Lambda, Lambda> former_lambdas = former_lambdas_in(namesakes, are_alike);
  for (auto& [key, group] : namesakes) pair_in_order(std::move(group), former_lambdas);
  // And so is a lambda whose function is renamed.
  for (const auto& [key, group] : group_by([](const Build&, const elf::Symbol& symbol) {
         const std::optional<Lambda> lambda = lambda_of(symbol);
         if (!lambda) return std::string();
         std::string name = elf::demangle(symbol.name);
         return name.erase(name.find(lambda->function), lambda->function.size());
       })) {
    if (!key.empty() && group.recorded.size() == 1 && group.patched.size() == 1 &&
        are_alike(*group.recorded[0], *group.patched[0]))
      pair(group.recorded[0], group.patched[0]);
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
  if (recorded->kind != patched->kind || pairs_.contains(recorded) || pairs_.contains(patched))
    return;
  pairs_[recorded] = patched;
  pairs_[patched] = recorded;
}

void Counterparts::pair_in_order(Siblings group, const std::map<Lambda, Lambda>& former_lambdas) {
  if (group.recorded.empty() || group.patched.empty()) return;
  const auto name_of = [](const elf::Symbol* symbol) {
    return std::pair(symbol->name.size(), symbol->name);  // So that 9 comes before 10.
  };
  for (Symbols* side : {&group.recorded, &group.patched}) {
    std::ranges::sort(*side, {}, [&](const elf::Symbol* symbol) {
      return std::pair(name_of(symbol), symbol->number);
    });
  }
  if (group.recorded.size() != group.patched.size() && !former_lambdas.empty()) {
    std::map<std::optional<Lambda>, const elf::Symbol*> recorded;
    for (const elf::Symbol* old : group.recorded) recorded[lambda_of(*old)] = old;
    for (const elf::Symbol* patched : group.patched) {
      const auto former = former_lambdas.find(lambda_of(*patched).value_or(Lambda()));
      if (former != former_lambdas.end() && recorded.contains(former->second))
        pair(recorded[former->second], patched);
    }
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
