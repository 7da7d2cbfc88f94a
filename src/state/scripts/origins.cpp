#include "state/scripts/origins.hpp"

#include <algorithm>

namespace tickrec::scripts {
namespace {

using Candidates = std::vector<std::pair<const Script*, const Function*>>;

// As "@scripts/ai.lua", "=ai" or "scripts.ai" do "scripts/ai.lua".
bool names(std::string_view source, const Script& script) {
  const auto plain = [](std::string_view name) {
    if (name.starts_with('@') || name.starts_with('=')) name.remove_prefix(1);
    if (name.ends_with(".lua")) name.remove_suffix(4);
    std::string path = "/" + std::string(name);
    std::ranges::replace(path, '.', '/');
    return path;
  };
  const std::string ours = plain(source), theirs = plain(script.name());
  return source == script.source() || ours.ends_with(theirs) || theirs.ends_with(ours);
}

}  // namespace

Origins find_origins(const WorldEditor& world, const LiveState& state,
                     const std::vector<uint64_t>& prototypes,
                     std::span<const Script* const> scripts) {
  std::map<int32_t, Candidates> by_line;
  for (const Script* script : scripts) {
    for (const Function* function : script->functions())
      by_line[function->lines.first].emplace_back(script, function);
  }
  const auto source_of = [&](uint64_t prototype) {
    return state.text_of(world.read<layout::Prototype>(prototype).source);
  };
  std::map<Candidates, std::vector<uint64_t>> twins;
  for (const uint64_t prototype : prototypes) {
    const Function live = state.function_at(prototype);
    Candidates candidates = by_line[live.lines.first];
    std::erase_if(candidates, [&](const auto& one) { return *one.second != live; });
    const auto is_other = [&](const auto& one) { return !names(source_of(prototype), *one.first); };
    if (candidates.size() > 1 && !std::ranges::all_of(candidates, is_other))
      std::erase_if(candidates, is_other);
    twins[candidates].push_back(prototype);
  }

  Origins origins;
  for (const auto& [candidates, found] : twins) {
    if (candidates.empty()) continue;
    // Twins on one line of one script were compiled in their order.
    const bool are_in_order =
        found.size() == candidates.size() && candidates.front().first == candidates.back().first;
    for (size_t i = 0; i < found.size() && (are_in_order || candidates.size() == 1); ++i) {
      const auto& [script, function] = candidates[are_in_order ? i : 0];
      origins.by_script[script][found[i]] = function;
    }
    for (const auto& [script, function] : candidates) {
      if (!are_in_order && candidates.size() > 1) origins.unsure.insert(script);
    }
  }
  std::set<std::string_view> unknown_sources;
  for (const uint64_t prototype : twins[{}]) unknown_sources.insert(source_of(prototype));
  for (const Script* script : scripts) {
    const Origins::Functions& functions = origins.by_script[script];
    const auto has_unknown_kin = [&](const auto& one) {
      return unknown_sources.contains(source_of(one.first));
    };
    if (functions.empty() ? !unknown_sources.empty()
                          : std::ranges::any_of(functions, has_unknown_kin))
      origins.unsure.insert(script);
  }
  return origins;
}

}  // namespace tickrec::scripts
