#pragma once

#include <memory>
#include <string>
#include <vector>

#include "game/game.hpp"
#include "schema/world_view.hpp"

namespace tickrec::schema {

// In each note that casts doubt on all that follows the hand-over.
constexpr std::string_view kDoubt = "cannot be trusted";
// The note of every hand-over that moves code or data, whatever the search for doubts finds.
constexpr std::string_view kUnseenPointers =
    "plain pointers only. The patch moves code or data, and a pointer that is kept as an offset or "
    "a hash, or is a key of a Lua or custom table, cannot be seen. If the game has any, use "
    "--from 0";

// Carries a world over to a patched build: pointers to code follow their symbols, and globals and
// described fields follow their names. A refusal's text is only the reason, for the caller to put
// in context.
class HandOver {
 public:
  // Compares the builds' types. It needs no world, so it can run while the original catches up.
  // Throws kRefused, naming the type or field, if a change cannot be carried over.
  HandOver(const Program& original, const Program& patched);
  ~HandOver();

  // The size of the patched world, which is larger than the original.
  uint64_t world_bytes(BytesView original_world) const;

  // `game` is the patched build, with world_bytes() of zeros mapped at kWorldAddress, and
  // `original_world` lies elsewhere. On return every common value has been checked to be equal, and
  // the game is ready to step. Throws kRefused, naming what could not be carried over.
  // Returns notes for the engineer, such as "enemies[].armour is new and starts at its default".
  std::vector<std::string> apply(BytesView original_world, game::Game& game) const;

 private:
  class Plan;
  std::unique_ptr<Plan> plan_;
};

}  // namespace tickrec::schema
