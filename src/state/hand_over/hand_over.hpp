#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "game/loader/game.hpp"
#include "state/hand_over/first_values.hpp"
#include "state/types/matches.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::types {

// Carries a world over to a patched build: pointers to code follow their symbols, and globals and
// fields follow their names. Whatever is in doubt is refused. A refusal's text is only the reason,
// for the caller to put in context.
class HandOver {
 public:
  using Pages = std::set<uint32_t>;

  struct Outcome {
    std::vector<std::string> notes;  // Such as "Enemy::armour is new".
    // The variables and fields that only the patch has. They start afresh, without their past.
    std::set<std::string> new_state;
    // Why the patched world may be wrong, as clauses. It is for the caller to add these.
    std::vector<std::string> doubts;
    bool needs_control = false;  // Code or data moved, so a hidden address may be out of date.
    // The places whose contents it could only guess, which a new room can put to the test.
    std::set<std::string> guesses;
    // The new fields that got a made-up value in what dead values left behind.
    std::set<std::string> made_up;
  };

  // Compares the builds' types. It needs no world, so it can run while the original catches up.
  HandOver(const Program& original, const Program& patched);
  // For a control: to the original's own code as elf::displace() leaves it. The values of the
  // `mocked` structs are rebuilt as they are for a patch that changes those, so that it loses what
  // that loses, such as the bytes behind a variant's alternative.
  // If `pointing_pages` is given, no other page of the heap points into the library.
  HandOver(const Program& original, const Program& displaced, MockChanges mocked,
           std::optional<Pages> pointing_pages = {});
  ~HandOver();

  // For a caller that compares the result with a world that the patch has made by itself. Memory of
  // no known type is then no reason to refuse.
  void trust_untyped_memory();

  // For a control: its world is to grow by at least so much, as the patch's did. More room can hide
  // a leak, or a read past the world's end.
  void grow_by(uint64_t bytes);

  // What the numbers in Outcome::made_up get in place of zero, to test whether the game reads them.
  void make_up(int64_t number);

  // The original's const globals at these addresses have been written, so they are carried over as
  // variables are.
  void keep(std::set<uint64_t> written_constants);

  // The size of the patched world, which is larger than the original. Throws kRefused.
  uint64_t world_bytes(BytesView original_world) const;
  // Afterwards, the keys of that world's new fields that no description gives a default.
  const std::set<std::string>& wanted_first_values() const;

  // `game` is the patched build, with world_bytes() mapped at kWorldAddress: a copy of
  // `original_world`, and then zeros. On return it is ready to step. Throws kRefused, naming what
  // could not be carried over.
  Outcome carry_out(BytesView original_world, game::Game& game,
                    const FirstValues& first_values = {}) const;
  // Afterwards, the pages of the original's heap that pointed into the library.
  const Pages& pointing_pages() const;

 private:
  class Plan;
  std::unique_ptr<Plan> plan_;
};

// The structs whose values a hand-over between these builds rebuilds.
MockChanges changed_structs(const Program& original, const Program& patched);

}  // namespace tickrec::types
