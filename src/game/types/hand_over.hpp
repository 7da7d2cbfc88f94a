#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "game/loader/game.hpp"
#include "game/types/pairing.hpp"
#include "game/types/world_view.hpp"

namespace tickrec::types {

// In each note that casts doubt on all that follows the hand-over.
constexpr std::string_view kDoubt = "cannot be trusted";
// The note of every hand-over that moves code or data, and so needs a control.
constexpr std::string_view kUnseenPointers =
    "plain pointers only, and the patch moves code or data. A difference is reported only if the "
    "original code still plays the same when it is moved too. That cannot show an address which is "
    "kept as an offset, a hash or a key, and which only the patch's new code uses";

// Carries a world over to a patched build: pointers to code follow their symbols, and globals and
// described fields follow their names. A refusal's text is only the reason, for the caller to put
// in context.
class HandOver {
 public:
  using Pages = std::set<uint32_t>;

  // Compares the builds' types. It needs no world, so it can run while the original catches up.
  // Throws kRefused, naming the type or field, if a change cannot be carried over.
  HandOver(const Program& original, const Program& patched);
  // For a control: to the original's own code as elf::displace() leaves it. The values of the
  // `moved` structs go to new blocks, as they do for a patch that changes those.
  // If `pointing_pages` is given, no other page of the heap points into the library.
  HandOver(const Program& original, const Program& displaced, TypeNames moved,
           std::optional<Pages> pointing_pages = {});
  ~HandOver();

  // The size of the patched world, which is larger than the original.
  uint64_t world_bytes(BytesView original_world) const;

  // Lists, in order, the pages in which the copy may differ by now. It spares reading the others.
  using ChangedPages = std::function<std::span<const uint32_t>()>;

  // `game` is the patched build, with world_bytes() mapped at kWorldAddress: a copy of
  // `original_world`, and then zeros. On return every common value has been checked to be equal,
  // and the game is ready to step. Throws kRefused, naming what could not be carried over. Returns
  // notes for the engineer, such as "enemies[].armour is new and starts at its default".
  std::vector<std::string> apply(BytesView original_world, game::Game& game,
                                 const ChangedPages& changed_pages = {}) const;

  struct Outcome {
    std::vector<std::string> notes;   // Such as "enemies[].armour is new".
    std::vector<std::string> doubts;  // Why the patched world may be wrong, as clauses.
    bool needs_control = false;       // Code or data moved, so a hidden address may be out of date.
  };
  // As apply().
  Outcome carry_out(BytesView original_world, game::Game& game,
                    const ChangedPages& changed_pages = {}) const;
  // After apply(), the pages of the original's heap that pointed into the library.
  const Pages& pointing_pages() const;

 private:
  class Plan;
  std::unique_ptr<Plan> plan_;
};

}  // namespace tickrec::types
