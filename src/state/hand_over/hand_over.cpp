#include "state/hand_over/hand_over.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "game/runtime/exchange.hpp"
#include "state/compare/guessed_globals.hpp"
#include "state/hand_over/conversion.hpp"
#include "state/hand_over/holders.hpp"
#include "state/hand_over/new_state.hpp"
#include "state/hand_over/refusal.hpp"
#include "state/hand_over/renames.hpp"
#include "state/hand_over/settings.hpp"
#include "state/hand_over/survey.hpp"
#include "state/hand_over/table_order.hpp"
#include "state/hand_over/thread_locals.hpp"
#include "state/hand_over/transplant.hpp"
#include "state/hand_over/untyped_memory.hpp"

namespace tickrec::types {
namespace {

using ingame::kGlobalsAddress;
using ingame::kPageBytes;
using ingame::kWorldAddress;

char* at(uint64_t address) { return reinterpret_cast<char*>(address); }

uint64_t room_for_constructors(const WorldView& original) {
  return ingame::room_for_constructors(
      std::min(original.header().constructor_bytes, limits::kWorldBytes));
}

// What must be added to the world for the patch's constructors.
uint64_t constructor_bytes(const WorldView& original) {
  return original.header().has_unused_reserve() ? 0 : room_for_constructors(original);
}

// The original world's types, each with what the patch makes of it, and what must be rebuilt.
struct Survey {
  Survey(BuildPair& builds, BytesView bytes, const std::set<const elf::Symbol*>& left_behind,
         bool is_control, bool trusts_untyped)
      : world({builds.program(kOriginal), bytes}),
        census(survey(builds, world, left_behind)),
        migration(world, checked_census(builds, is_control || trusts_untyped), is_control) {}

  // A control changes no type, so what memory has none does not matter to it.
  const Census& checked_census(BuildPair& builds, bool trusts_untyped) {
    if (!builds.changes().empty()) census.follow_untyped();
    if (!trusts_untyped) guesses = check_untyped_memory(builds, world, census);
    check_holders(builds, world, census);
    return census;
  }

  std::set<std::string> guesses;
  TypedWorld world;
  Census census;
  Migration migration;
};

std::set<std::string> fields_without_defaults(const Census& census) {
  std::set<std::pair<const Match*, Defaults>> values;
  for (const Region& region : census.regions()) {
    if (region.match != nullptr && region.count > 0)
      values.emplace(region.match, region.global != nullptr ? Defaults::kInPlace : Defaults::kNone);
  }
  std::set<std::string> keys;
  for (const auto& [match, defaults] : values) add_fields_without_defaults(*match, defaults, keys);
  return keys;
}

void note_fields(const BuildPair& builds, std::vector<std::string>& notes) {
  for (const BuildPair::Change& change : builds.changes()) {
    for (const Side side : change.is_closure ? std::span<const Side>() : kSides) {
      for (const Field& field : change.match->types[side]->fields) {
        if (!change.match->is_new(field, side)) continue;
        notes.push_back(fmt::format("{}::{} is {}", change.scope, field.name,
                                    side == kOriginal ? "gone" : "new"));
      }
    }
  }
}

// One that has been written must not lose its value to a new name.
void check_lone_globals(BuildPair& builds, const WorldView& original,
                        std::vector<std::string>& notes) {
  const auto is_variable = [&](Side side, const elf::Symbol* global) {
    const Catalogue::Global* declared = builds.types(side).global(*global);
    return !is_tools_own(*global) && (declared == nullptr || !declared->is_const);
  };
  for (const elf::Symbol* global : builds.lone_globals(kOriginal)) {
    if (!is_variable(kOriginal, global) || is_as_linked(original, *global)) continue;
    for (const elf::Symbol* added : builds.lone_globals(kPatched)) {
      if (is_variable(kPatched, added))
        refuse_hand_over(fmt::format(
            "the patch has no global {}, and nothing says whether its {} takes that one's place",
            display_name(*global), display_name(*added)));
    }
    notes.push_back(fmt::format("the global {} is gone", display_name(*global)));
  }
}

}  // namespace

class HandOver::Plan {
 public:
  Plan(const Program& original, const Program& patched, MockChanges mocked, bool is_control)
      : builds_(original, patched, std::move(mocked)), is_control_(is_control) {
    if (original.definition().owns_its_memory != patched.definition().owns_its_memory)
      refuse_hand_over("only one of the builds has save and load callbacks");
    check_thread_locals(builds_);
    for (const RenumberedName& renumbered : builds_.renumbered_names())
      refuse_hand_over(
          fmt::format("the patch renumbers {}, which the world may hold", renumbered.name));
    for (const Side side : kSides) {
      if (!builds_.types(side).has_debug_information())
        refuse_hand_over(fmt::format(
            "the {} build has no debug information, which tells what types a patch changes",
            side == kOriginal ? "original" : "patched"));
    }
  }

  uint64_t world_bytes(BytesView bytes) {
    const uint64_t total =
        bytes.size() + constructor_bytes({builds_.program(kOriginal), bytes}) + spare_bytes(bytes);
    if (total > limits::kWorldBytes)
      refuse_hand_over(
          fmt::format("it would take {}, which is past the limit", format_size(total)));
    return total;
  }

  Outcome carry_out(BytesView bytes, game::Game& game, const FirstValues& first_values) {
    const WorldView original(builds_.program(kOriginal), bytes);
    const WorldView patched(builds_.program(kPatched), {at(kWorldAddress), world_bytes(bytes)});
    const ingame::WorldHeader header = original.header();
    const game::Definition& definition = patched.program().definition();
    if (kGlobalsAddress + definition.globals_bytes > header.heap_begin) {
      refuse_hand_over(fmt::format("its globals grew from {} bytes to {}, which is into the heap",
                                   original.program().definition().globals_bytes,
                                   definition.globals_bytes));
    }
    Outcome outcome;
    note_fields(builds_, outcome.notes);
    check_lone_globals(builds_, original, outcome.notes);
    std::memset(at(kGlobalsAddress), 0, header.heap_begin - kGlobalsAddress);
    game.adopt(constructor_bytes(original), spare_bytes(bytes));

    const std::set<const elf::Symbol*> replaced =
        settings_to_replace(builds_, original, patched, written_constants);
    for (const BuildPair::Global& global : builds_.globals()) {
      if (replaced.contains(global.symbols[kOriginal]))
        outcome.notes.push_back(fmt::format("the constant {} has the patch's value",
                                            display_name(*global.symbols[kOriginal])));
    }
    Survey survey(builds_, bytes, replaced, is_control_, trusts_untyped);
    outcome.guesses = survey.guesses;
    for (const BuildPair::Global& global : builds_.globals()) {
      const elf::Symbol& ours = *global.symbols[kOriginal];
      if (global.is_namesake && !is_as_linked(original, ours))
        outcome.guesses.insert(std::string(kGuessedGlobal) + original.program().path_of(ours));
    }
    if (!is_control_) check_table_order(builds_, survey.census, replaced);
    check_renames(builds_, original, survey.census);
    outcome.new_state = new_state_of(builds_, survey.census);
    survey.migration.allocate(game);
    Transplant transplant(builds_, survey.world, survey.census, survey.migration, is_control_);
    if (!definition.owns_its_memory) correct_heap(transplant, header, survey.migration.is_empty());
    // Default constructors must not use up, say, a global counter of ids.
    const Bytes constructed(patched.bytes(kGlobalsAddress, definition.globals_bytes));
    MadeUp made_up{made_up_number};
    const Destination destination{game, patched, first_values, made_up};
    survey.migration.rebuild(destination);
    std::ranges::copy(constructed, at(kGlobalsAddress));
    carry_globals(original, patched, replaced, transplant, destination);
    if (!definition.owns_its_memory) {
      const uint64_t root = header.root < header.heap_begin
                                ? builds_.translate(header.root).value_or(header.root)
                                : survey.migration.translate(header.root, survey.world.root_type())
                                      .value_or(header.root);
      ingame::world_header().root = root;
      outcome.needs_control = !survey.migration.is_empty() || builds_.relocation().moves_code();
    }
    outcome.made_up = std::move(made_up.fields);
    game.resume();
    for (std::string& note : outcome.notes) note = printable(note);
    return outcome;
  }

  std::optional<Pages> pages_to_search;
  Pages pointing_pages;
  bool trusts_untyped = false;
  uint64_t least_growth = 0;
  int64_t made_up_number = 0;
  std::set<uint64_t> written_constants;
  std::set<std::string> wanted_first_values;

 private:
  uint64_t spare_bytes(BytesView bytes) {
    const uint64_t granted = constructor_bytes({builds_.program(kOriginal), bytes});
    return std::max(bytes_to_migrate(bytes), least_growth - std::min(least_growth, granted));
  }

  // Constants are left out, since the patch's constructors make those of a changed type anew.
  uint64_t bytes_to_migrate(BytesView bytes) {
    if (builds_.changes().empty()) return 0;
    if (measured_.data() == bytes.data() && measured_.size() == bytes.size()) return spare_bytes_;
    std::set<const elf::Symbol*> constants;
    for (const BuildPair::Global& global : builds_.globals()) {
      if (global.is_const && !is_function_static(*global.symbols[kOriginal]) && !is_control_ &&
          !written_constants.contains(global.symbols[kOriginal]->address))
        constants.insert(global.symbols[kOriginal]);
    }
    const Survey survey(builds_, bytes, constants, is_control_, trusts_untyped);
    wanted_first_values = fields_without_defaults(survey.census);
    spare_bytes_ =
        survey.migration.spare_bytes() + room_for_constructors({builds_.program(kOriginal), bytes});
    measured_ = bytes;
    return spare_bytes_;
  }

  void correct_heap(Transplant& transplant, const ingame::WorldHeader& header, bool moves_nothing) {
    pointing_pages.clear();
    for (uint64_t address = header.heap_begin; address < header.heap_end; address += kPageBytes) {
      const auto page = static_cast<uint32_t>((address - kWorldAddress) / kPageBytes);
      if (moves_nothing && pages_to_search && !pages_to_search->contains(page)) continue;
      if (transplant.correct(address, at(address), std::min(kPageBytes, header.heap_end - address)))
        pointing_pages.insert(page);
    }
  }

  void carry_globals(const WorldView& original, const WorldView& patched,
                     const std::set<const elf::Symbol*>& replaced, Transplant& transplant,
                     const Destination& destination) {
    for (const auto& [symbols, match, is_const, is_renamed, is_namesake] : builds_.globals()) {
      const auto& [ours, theirs] = symbols;
      // If nothing seems to have written it, it has the patch's first value. That shows as a
      // difference.
      if (replaced.contains(ours) ||
          (is_as_linked(original, *ours) && is_as_linked(patched, *theirs)))
        continue;
      Bytes value(original.bytes(ours->address, ours->size));
      transplant.correct(ours->address, value.data(), value.size());
      try {
        convert_values(*match, value.data(), theirs->address, 1, Defaults::kInPlace, destination);
      } catch (const Error& error) {
        if (error.cause() != Cause::kRefused) throw;
        refuse_hand_over(fmt::format("the global {} cannot be carried over: {}", path_name(*ours),
                                     error.what()));
      }
    }
  }

  BuildPair builds_;
  const bool is_control_;
  BytesView measured_;  // The world that needs `spare_bytes_`.
  uint64_t spare_bytes_ = 0;
};

HandOver::HandOver(const Program& original, const Program& patched)
    : plan_(std::make_unique<Plan>(original, patched, MockChanges(), false)) {}
HandOver::HandOver(const Program& original, const Program& displaced, MockChanges mocked,
                   std::optional<Pages> pointing_pages)
    : plan_(std::make_unique<Plan>(original, displaced, std::move(mocked), true)) {
  plan_->pages_to_search = std::move(pointing_pages);
}
HandOver::~HandOver() = default;

void HandOver::trust_untyped_memory() { plan_->trusts_untyped = true; }

void HandOver::grow_by(uint64_t bytes) { plan_->least_growth = bytes; }

void HandOver::make_up(int64_t number) { plan_->made_up_number = number; }

void HandOver::keep(std::set<uint64_t> written_constants) {
  plan_->written_constants = std::move(written_constants);
}

const HandOver::Pages& HandOver::pointing_pages() const { return plan_->pointing_pages; }

uint64_t HandOver::world_bytes(BytesView original_world) const {
  return plan_->world_bytes(original_world);
}

const std::set<std::string>& HandOver::wanted_first_values() const {
  return plan_->wanted_first_values;
}

HandOver::Outcome HandOver::carry_out(BytesView original_world, game::Game& game,
                                      const FirstValues& first_values) const {
  return plan_->carry_out(original_world, game, first_values);
}

MockChanges changed_structs(const Program& original, const Program& patched) {
  return BuildPair(original, patched).changed_structs();
}

}  // namespace tickrec::types
