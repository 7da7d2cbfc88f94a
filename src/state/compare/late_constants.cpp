#include "state/compare/late_constants.hpp"

#include "state/types/guards.hpp"

namespace tickrec::types {

LateConstants::LateConstants(BuildPair& builds) {
  const auto guards = for_both([&](Side side) { return Guards(builds.program(side)); });
  for (const BuildPair::Global& global : builds.globals()) {
    if (!global.is_const || !is_function_static(*global.symbols[kOriginal])) continue;
    constants_[global.symbols[kOriginal]->address].guards =
        for_both([&](Side side) { return guards[side].of(*global.symbols[side]); });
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
