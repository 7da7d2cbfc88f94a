#include "state/hand_over/survey.hpp"

#include "state/hand_over/parked_calls.hpp"

namespace tickrec::types {
namespace {

std::vector<Census::Start> starts_of(BuildPair& builds, TypedWorld& world,
                                     const std::set<const elf::Symbol*>& left_out) {
  std::vector<Census::Start> starts;
  const Type* root = world.root_type();
  const Type* patched = builds.types(kPatched).root();
  if (root != nullptr && (patched == nullptr || builds.types(kOriginal).root() == nullptr))
    patched = builds.counterpart(*root);
  const bool is_typed = root != nullptr && patched != nullptr && root->kind != Kind::kOpaque;
  if (world.header().root >= world.header().heap_begin)
    starts.push_back(
        {is_typed ? &builds.match(*root, *patched) : nullptr, world.header().root, nullptr});
  for (const BuildPair::Global& global : builds.globals()) {
    const elf::Symbol* symbol = global.symbols[kOriginal];
    if (!left_out.contains(symbol)) starts.push_back({global.match, symbol->address, symbol});
  }
  std::ranges::move(parked_variables(builds, world), std::back_inserter(starts));
  return starts;
}

const Match* match_of(BuildPair& builds, const Type& type, uint64_t code) {
  const std::optional<uint64_t> moved = code != 0 ? builds.translate(code) : std::nullopt;
  const elf::Symbol* function = moved ? builds.program(kPatched).file().symbol_at(*moved) : nullptr;
  const Type* patched = code == 0             ? builds.counterpart(type)
                        : function != nullptr ? builds.types(kPatched).callable_of(*function)
                                              : nullptr;
  return patched != nullptr ? &builds.match(type, *patched) : nullptr;
}

}  // namespace

Census survey(BuildPair& builds, TypedWorld& world, const std::set<const elf::Symbol*>& left_out) {
  return {world, starts_of(builds, world, left_out),
          [&builds](const Type& type, uint64_t code) { return match_of(builds, type, code); }};
}

}  // namespace tickrec::types
