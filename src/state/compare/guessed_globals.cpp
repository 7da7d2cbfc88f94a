#include "state/compare/guessed_globals.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "game/elf/operands.hpp"
#include "state/compare/code_comparer.hpp"
#include "state/types/fingerprint.hpp"

namespace tickrec::types {
namespace {

std::string function_of(const BuildPair& builds, Side side, const elf::Symbol& global) {
  const Catalogue::Global* declared = builds.types(side).global(global);
  return declared != nullptr ? declared->function : "";
}

// Whether it is of a template that a macro numbers.
bool is_numbered(const BuildPair& builds, const elf::Symbol& symbol) {
  return std::ranges::any_of(builds.types(kOriginal).numbered_templates(), [&](const auto& name) {
    return symbol.name.find(fmt::format("{}{}I", name.size(), name)) != std::string_view::npos;
  });
}

// It is the same for the statics that only numbers tell apart.
std::string family_of(const BuildPair& builds, const elf::Symbol& global) {
  std::string name = family_name(global);
  if (name.empty()) name = stem_of(global);
  // A macro may give a template its line or a count.
  if (is_function_static(global) || is_numbered(builds, global))
    name = without_int_arguments(name).value_or(name);
  const std::string function = function_of(builds, kOriginal, global);
  return fmt::format("{} {} {}", global.source, function.substr(0, function.find('<')), name);
}

// Not if its file has only been renamed: each build then lacks the other's.
bool is_in_another_file(const BuildPair& builds, Both<const elf::Symbol*> symbols) {
  const auto& [ours, theirs] = symbols;
  const auto has = [&](Side side, std::string_view source) {
    return std::ranges::count(builds.program(side).file().sources(), source) > 0;
  };
  return !ours->source.empty() && !theirs->source.empty() && ours->source != theirs->source &&
         (has(kPatched, ours->source) || has(kOriginal, theirs->source));
}

// Not a template's argument, for which Relocation has its own rule.
bool has_moved(const BuildPair& builds, Both<const elf::Symbol*> symbols) {
  const auto& [ours, theirs] = symbols;
  const auto scopes = for_both([&](Side side) {
    std::string name = path_name(*symbols[side]);
    std::erase_if(name, [](char c) { return c >= '0' && c <= '9'; });
    return name;
  });
  const bool is_cs_static = !is_function_static(*ours) && !is_function_static(*theirs);
  return (is_cs_static &&
          function_of(builds, kOriginal, *ours) != function_of(builds, kPatched, *theirs)) ||
         is_in_another_file(builds, symbols) ||
         (without_int_arguments(ours->name) ? scopes[kOriginal] != scopes[kPatched]
                                            : path_name(*ours) != path_name(*theirs));
}

// The functions that name each of these globals.
using Users = std::map<const elf::Symbol*, std::set<const elf::Symbol*>>;
void find_users(const elf::File& file, Users& users) {
  for (const elf::Segment& segment : file.segments()) {
    if (!segment.is_code) continue;
    elf::for_each_possible_operand(segment, [&](elf::Operand operand) {
      if (operand.target < ingame::kGlobalsAddress) return;
      const auto used = users.find(file.symbol_at(operand.target));
      if (used == users.end()) return;
      const uint64_t place = segment.address + (operand.offset.data() - segment.data.data());
      if (const elf::Symbol* function = file.symbol_at(place)) used->second.insert(function);
    });
  }
}

// A numbered function may be unchanged, while another of a macro's uses now calls it.
void add_callers_of_numbered(const BuildPair& builds, Users& users) {
  const elf::File& file = builds.program(kOriginal).file();
  constexpr size_t kCallBytes = 5;
  std::multimap<const elf::Symbol*, const elf::Symbol*> callers;
  std::map<uint64_t, const elf::Symbol*> numbered;
  for (const elf::Symbol& symbol : file.symbols()) {
    if (symbol.kind == elf::Symbol::Kind::kFunction && is_numbered(builds, symbol))
      numbered[symbol.address] = file.symbol_at(symbol.address);
  }
  for (const elf::Segment& segment : file.segments()) {
    for (size_t at = 0; segment.is_code && at + kCallBytes <= segment.data.size(); ++at) {
      if (segment.data[at] != '\xe8' && segment.data[at] != '\xe9') continue;  // call or jmp
      const auto callee = numbered.find(segment.address + at + kCallBytes +
                                        ByteReader(segment.data.substr(at + 1)).fixed<int32_t>());
      const elf::Symbol* caller =
          callee != numbered.end() ? file.symbol_at(segment.address + at) : nullptr;
      if (caller != nullptr) callers.emplace(callee->second, caller);
    }
  }
  for (auto& [global, functions] : users) {
    if (!is_numbered(builds, *global)) continue;
    for (std::vector pending(functions.begin(), functions.end()); !pending.empty();) {
      auto [next, last] = callers.equal_range(pending.back());
      for (pending.pop_back(); next != last; ++next) {
        if (functions.insert(next->second).second) pending.push_back(next->second);
      }
    }
  }
}

}  // namespace

std::vector<size_t> find_guessed_globals(BuildPair& builds) {
  if (&builds.program(kOriginal) == &builds.program(kPatched)) return {};
  std::map<std::string, std::vector<Both<const elf::Symbol*>>> families;
  for (const BuildPair::Global& global : builds.globals()) {
    if (!is_tools_own(*global.symbols[kOriginal]))
      families[family_of(builds, *global.symbols[kOriginal])].push_back(global.symbols);
  }
  Users users;
  for (const auto& [name, family] : families) {
    for (const Both<const elf::Symbol*>& symbols : family) {
      if (family.size() > 1 || has_moved(builds, symbols)) users[symbols[kOriginal]];
    }
  }
  if (users.empty()) return {};
  find_users(builds.program(kOriginal).file(), users);
  if (!builds.types(kOriginal).numbered_templates().empty()) add_callers_of_numbered(builds, users);

  std::map<const elf::Symbol*, bool> changed;
  const auto is_changed = [&](const elf::Symbol* function) {
    const auto [known, is_new] = changed.try_emplace(function);
    if (is_new) known->second = !is_body_unchanged(builds, *function);
    return known->second;
  };
  std::vector<size_t> guessed;
  for (size_t i = 0; i < builds.globals().size(); ++i) {
    const auto used = users.find(builds.globals()[i].symbols[kOriginal]);
    if (used != users.end() && std::ranges::any_of(used->second, is_changed)) guessed.push_back(i);
  }
  return guessed;
}

std::set<const elf::Symbol*> find_unequal_however_paired(const BuildPair& builds,
                                                         Both<const WorldView*> worlds) {
  std::map<std::string, std::vector<const BuildPair::Global*>> templates;
  for (const BuildPair::Global& global : builds.globals()) {
    if (!global.is_namesake) continue;
    if (const auto name = without_int_arguments(global.symbols[kOriginal]->name))
      templates[*name].push_back(&global);
  }
  if (templates.empty()) return {};
  for (const Side side : {kOriginal, kPatched}) {
    for (const elf::Symbol* lone : builds.lone_globals(side))
      templates.erase(without_int_arguments(lone->name).value_or(""));
  }
  std::set<const elf::Symbol*> unequal;
  for (const auto& [name, instances] : templates) {
    const auto is_in_doubt_anyway = [&](const BuildPair::Global* global) {
      return has_moved(builds, global->symbols) || global->match != instances.front()->match;
    };
    if (std::ranges::any_of(instances, is_in_doubt_anyway)) continue;
    const auto values_in = [&](Side side) {
      std::multiset<uint64_t> values;
      for (const BuildPair::Global* global : instances) {
        values.insert(
            fingerprint_of(*worlds[side], *global->match, side, global->symbols[side]->address));
      }
      return values;
    };
    try {
      if (values_in(kOriginal) == values_in(kPatched)) continue;
    } catch (const Error& error) {
      if (error.cause() != Cause::kDamaged) throw;
      continue;
    }
    for (const BuildPair::Global* global : instances) unequal.insert(global->symbols[kOriginal]);
  }
  return unequal;
}

}  // namespace tickrec::types
