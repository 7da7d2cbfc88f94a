#include "game/types/hand_over.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "game/types/carried_globals.hpp"
#include "game/types/doubts.hpp"
#include "game/types/hidden_uses.hpp"
#include "game/types/migration.hpp"
#include "game/types/transplant.hpp"
#include "game/types/value_comparer.hpp"

namespace tickrec::types {
namespace {

using ingame::kWorldAddress;

// Room for the patch's constructors, which may allocate more than the original's did.
uint64_t constructor_bytes(const WorldView& original) {
  const uint64_t needed = std::min(original.header().constructor_bytes, limits::kWorldBytes);
  return ingame::round_up(2 * needed + 4 * ingame::kWorldGrainBytes, ingame::kWorldGrainBytes);
}

void clear_globals(const WorldView& original) {
  std::memset(reinterpret_cast<void*>(ingame::kGlobalsAddress), 0,
              original.header().heap_begin - ingame::kGlobalsAddress);
}

void check_values(const WorldView& original, const WorldView& patched,
                  const HandOver::ChangedPages& changed_pages) {
  const Differences found =
      changed_pages ? Comparison(original, patched).compare_copies(whole_pages(changed_pages()))
                    : compare_values_once(original, patched);
  if (found.values.empty()) return;
  const Difference& first = found.values.front();
  refuse_hand_over(
      fmt::format("{} is {}, and would become {}", first.path, first.original, first.patched));
}

}  // namespace

class HandOver::Plan {
 public:
  Plan(const Program& original, const Program& patched)
      : original(original),
        patched(patched),
        pairing(original, patched),
        changes(original, patched, pairing) {
    if (!original.definition().owns_its_memory) check_pointers_to_members(original, changes);
  }
  Plan(const Program& original, const Program& displaced, TypeNames moved)
      : original(original),
        patched(displaced),
        pairing(original, displaced, std::move(moved)),
        changes(original, original, pairing) {}

  std::optional<Migration> migration(const WorldView& world) const {
    if (!changes.any()) return std::nullopt;
    return std::optional<Migration>(std::in_place, world, pairing, changes);
  }

  const Program& original;
  const Program& patched;
  const Pairing pairing;
  const TypeChanges changes;
  std::optional<Pages> pages_to_search;
  Pages pointing_pages;
};

HandOver::HandOver(const Program& original, const Program& patched)
    : plan_(std::make_unique<Plan>(original, patched)) {}
HandOver::HandOver(const Program& original, const Program& displaced, TypeNames moved,
                   std::optional<Pages> pointing_pages)
    : plan_(std::make_unique<Plan>(original, displaced, std::move(moved))) {
  plan_->pages_to_search = std::move(pointing_pages);
}
HandOver::~HandOver() = default;

const HandOver::Pages& HandOver::pointing_pages() const { return plan_->pointing_pages; }

uint64_t HandOver::world_bytes(BytesView original_world) const {
  const WorldView original(plan_->original, original_world);
  const std::optional<Migration> migration = plan_->migration(original);
  const uint64_t bytes = original_world.size() + constructor_bytes(original) +
                         (migration ? migration->spare_bytes() : 0);
  if (bytes > limits::kWorldBytes) {
    refuse_hand_over(fmt::format("it would take {}, which is past the limit", format_size(bytes)));
  }
  return bytes;
}

std::vector<std::string> HandOver::apply(BytesView original_world, game::Game& game,
                                         const ChangedPages& changed_pages) const {
  const WorldView original(plan_->original, original_world);
  const WorldView patched(
      plan_->patched, {reinterpret_cast<const char*>(kWorldAddress), world_bytes(original_world)});
  const game::Definition& definition = plan_->patched.definition();
  if (ingame::kGlobalsAddress + definition.globals_bytes > original.header().heap_begin) {
    refuse_hand_over(fmt::format("its globals grew from {} bytes to {}, which is into the heap",
                                 plan_->original.definition().globals_bytes,
                                 definition.globals_bytes));
  }

  std::vector<std::string> notes = plan_->changes.notes();
  if (definition.owns_its_memory)
    check_saved_structs(plan_->original, original.header().saved_bytes, plan_->changes, notes);
  std::optional<Migration> migration = plan_->migration(original);
  clear_globals(original);
  game.adopt(constructor_bytes(original), migration ? migration->spare_bytes() : 0);
  Transplant transplant(original, patched, plan_->changes, game);
  if (!definition.owns_its_memory) {
    plan_->pointing_pages = transplant.relocate_heap(plan_->pages_to_search);
    carry_globals(original, patched, plan_->changes, transplant, notes);
    transplant.note_changed_constants(notes);
    if (!plan_->changes.is_control()) {
      const std::vector<std::string> doubts =
          find_doubts(original, plan_->changes, transplant, migration ? &*migration : nullptr);
      notes.insert(notes.begin(), doubts.begin(), doubts.end());
    }
    if (migration || transplant.relocation().moves_code()) notes.emplace_back(kUnseenPointers);
  }
  transplant.tables().note_moved_rows(notes);
  if (migration) migration->run(patched, game);
  check_values(original, patched, changed_pages);
  game.resume();
  for (std::string& note : notes) note = printable(note);
  return notes;
}

HandOver::Outcome HandOver::carry_out(BytesView original_world, game::Game& game,
                                      const ChangedPages& changed_pages) const {
  Outcome outcome;
  for (const std::string& note : apply(original_world, game, changed_pages)) {
    if (note == kUnseenPointers) {
      outcome.needs_control = true;
    } else {
      (note.find(kDoubt) != std::string::npos ? outcome.doubts : outcome.notes).push_back(note);
    }
  }
  return outcome;
}

}  // namespace tickrec::types
