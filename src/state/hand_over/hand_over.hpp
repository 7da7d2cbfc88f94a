#pragma once

#include <memory>
#include <string>
#include <vector>

#include "game/loader/game.hpp"
#include "state/hand_over/first_values.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::types {

// Converts a world for another build: pointers to code follow their symbols, and globals and fields
// follow their names. It refuses what it knows that it cannot carry, but some types are only
// guessed. So the result gives no verdict, and is kept only if it then plays as it should (rule
// 23). A refusal's text is only the reason, for the caller to put in context.
class HandOver {
 public:
  // Compares the builds' types. Both must outlive it. The heap gains `spare_bytes` if no type
  // changes, and else room enough. Throws kRefused.
  HandOver(const Program& original, const Program& patched, uint64_t spare_bytes = 0,
           FirstValues first_values = {});
  ~HandOver();

  // The size of the converted world, which is larger than the original. Throws kRefused.
  uint64_t world_bytes(BytesView original_world) const;

  // `game` is the other build, with world_bytes() mapped at kWorldAddress: a copy of
  // `original_world`, and then zeros. On return it is ready to step. Returns notes that are safe
  // for a terminal, such as "Enemy::armour is new". Throws kRefused, naming what could not be
  // carried over.
  std::vector<std::string> carry_out(BytesView original_world, game::Game& game) const;

 private:
  class Plan;
  std::unique_ptr<Plan> plan_;
};

}  // namespace tickrec::types
