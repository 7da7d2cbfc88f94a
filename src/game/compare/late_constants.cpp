#include "game/compare/late_constants.hpp"

namespace tickrec::types {

LateConstants::LateConstants(BuildPair& builds) {
  constexpr std::string_view kGuardPrefix = "_ZGV", kPrefix = "_Z";
  const auto guards = for_both([&](Side side) {
    std::map<std::pair<std::string_view, std::string_view>, uint64_t> found;
    for (const elf::Symbol& global : builds.program(side).globals()) {
      if (is_guard(global))
        found[{global.name.substr(kGuardPrefix.size()), global.source}] = global.address;
    }
    return found;
  });
  for (const BuildPair::Global& global : builds.globals()) {
    if (!global.is_const || !is_function_static(*global.symbols[kOriginal])) continue;
    constants_[global.symbols[kOriginal]->address].guards = for_both([&](Side side) -> uint64_t {
      const elf::Symbol& symbol = *global.symbols[side];
      if (!is_function_static(symbol)) return 0;
      const auto guard = guards[side].find({symbol.name.substr(kPrefix.size()), symbol.source});
      return guard != guards[side].end() ? guard->second : 0;
    });
  }
}

bool LateConstants::look(const WorldView& original, const WorldView& patched) {
  std::erase_if(constants_, [](const auto& one) { return one.second.phase == Phase::kJustBuilt; });
  const auto is_built = [](const WorldView& world, uint64_t guard) {
    return !world.has(guard) || world.read<uint8_t>(guard) != 0;
  };
  bool any = false;
  for (auto& [address, constant] : constants_) {
    if (!is_built(original, constant.guards[kOriginal]) ||
        !is_built(patched, constant.guards[kPatched]))
      continue;
    constant.phase = Phase::kJustBuilt;
    any = true;
  }
  return any;
}

LateConstants::Phase LateConstants::phase_of(uint64_t address) const {
  const auto found = constants_.find(address);
  return found != constants_.end() ? found->second.phase : Phase::kBuilt;
}

}  // namespace tickrec::types
