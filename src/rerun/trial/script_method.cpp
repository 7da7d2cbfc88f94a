#include "rerun/trial/script_method.hpp"

#include "sdk/capture/hasher.hpp"
#include "state/scripts/swap.hpp"

namespace tickrec::rerun {

SwappedWorld swap_scripts_in(const Snapshot& base, const Occasion& occasion) {
  Snapshot copy = with_own_world(base);
  const auto world = copy.world;
  scripts::Swap swap = scripts::swap_scripts(world->bytes(), *base.program, *occasion.patched,
                                             occasion.trial.player.afresh);
  SwappedWorld swapped{.snapshot = std::move(copy),
                       .notes = std::move(swap.notes),
                       .started_afresh = {swap.new_state.begin(), swap.new_state.end()}};
  for (const auto& [reason, clause, asset] : swap.obstacles) {
    swapped.obstacles.push_back(
        {std::string(name_of(reason)), asset, clause, std::string(advice_on(reason))});
  }
  if (swapped.obstacles.empty()) swapped.snapshot.hash = capture::hash_from_scratch(world->view());
  return swapped;
}

}  // namespace tickrec::rerun
