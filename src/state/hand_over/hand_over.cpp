#include "state/hand_over/hand_over.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "game/runtime/exchange.hpp"
#include "state/hand_over/conversion.hpp"
#include "state/hand_over/holders.hpp"
#include "state/hand_over/parked_calls.hpp"
#include "state/hand_over/refusal.hpp"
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
         const FirstValues& first_values)
      : world({builds.program(kOriginal), bytes}),
        census(survey(builds, world, left_behind)),
        migration(world, checked_census(builds), first_values) {}

  const Census& checked_census(BuildPair& builds) {
    if (!builds.changes().empty()) census.follow_untyped();
    notes = check_untyped_memory(builds, world, census);
    check_holders(builds, world, census);
    return census;
  }

  std::vector<std::string> notes;
  TypedWorld world;
  Census census;
  Migration migration;
};

std::string_view fate_of_new(const Type& holder, const Field& field,
                             const FirstValues& first_values) {
  return holder.construct != 0 || first_values.contains(key_of_field(holder, field))
             ? "new"
             : "new, and starts as zero or empty, whatever a new room has";
}

void note_fields(BuildPair& builds, const FirstValues& first_values,
                 std::vector<std::string>& notes) {
  for (const BuildPair::Change& change : builds.changes()) {
    for (const auto& [fields, member, is_renamed] : change.match->moved_members) {
      if (member->is_plain && member->same_bytes)
        notes.push_back(fmt::format("{}::{} has the value of {}", change.scope,
                                    fields[kPatched]->name, fields[kOriginal]->name));
    }
    for (const Side side : change.is_closure ? std::span<const Side>() : kSides) {
      for (const Field& field : change.match->types[side]->fields) {
        if (!change.match->is_new(field, side)) continue;
        notes.push_back(fmt::format(
            "{}::{} is {}", change.scope, field.name,
            side == kOriginal ? "gone"
                              : fate_of_new(change.match->patched(), field, first_values)));
      }
    }
  }
  for (const auto& [name, original] : builds.types(kOriginal).records()) {
    const Type* const patched = builds.counterpart(*original);
    if (patched == nullptr) continue;
    for (const auto& [fields, member, is_renamed] : builds.match(*original, *patched).members) {
      if (is_renamed && !fields[kOriginal]->name.starts_with("_vptr")) {
        notes.push_back(fmt::format("{}::{} has the value of {}, whose place it takes", name,
                                    fields[kPatched]->name, fields[kOriginal]->name));
      }
    }
  }
}

void note_globals(const BuildPair& builds, const WorldView& original,
                  std::vector<std::string>& notes) {
  for (const Side side : kSides) {
    for (const elf::Symbol* global : builds.lone_globals(side)) {
      const Catalogue::Global* declared = builds.types(side).global(*global);
      if (is_tools_own(*global) || declared == nullptr || declared->is_const) continue;
      notes.push_back(fmt::format("the global {} is {}", display_name(*global),
                                  side == kOriginal ? "gone" : "new"));
    }
  }
  for (const BuildPair::Global& global : builds.globals()) {
    const elf::Symbol &ours = *global.symbols[kOriginal], &theirs = *global.symbols[kPatched];
    const auto first_bytes = [&](Side side, const elf::Symbol& symbol) {
      return builds.program(side).file().from(symbol.address).substr(0, symbol.size);
    };
    if (is_tools_own(ours)) continue;
    if (global.is_const && is_function_static(ours) && !is_as_linked(original, ours))
      notes.push_back(
          fmt::format("the static {} stays as the recorded build made it", path_name(ours)));
    if (global.match->is_plain && is_as_linked(original, ours) &&
        first_bytes(kOriginal, ours) != first_bytes(kPatched, theirs) &&
        builds.types(kOriginal).global(ours) != nullptr)
      notes.push_back(fmt::format("the global {} has its new first value", path_name(ours)));
    if (!global.is_renamed || global.is_namesake) continue;
    notes.push_back(fmt::format("the global {} has the value of {}, whose place it takes",
                                display_name(*global.symbols[kPatched]),
                                display_name(*global.symbols[kOriginal])));
  }
}

}  // namespace

class HandOver::Plan {
 public:
  Plan(const Program& original, const Program& patched, uint64_t least_spare_bytes,
       FirstValues first_values)
      : builds_(original, patched),
        least_spare_bytes_(least_spare_bytes),
        first_values_(std::move(first_values)) {
    if (original.definition().owns_its_memory != patched.definition().owns_its_memory)
      refuse_hand_over("only one of the builds has save and load callbacks");
    check_thread_locals(builds_);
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

  std::vector<std::string> carry_out(BytesView bytes, game::Game& game) {
    const WorldView original(builds_.program(kOriginal), bytes);
    const WorldView patched(builds_.program(kPatched), {at(kWorldAddress), world_bytes(bytes)});
    const ingame::WorldHeader header = original.header();
    const game::Definition& definition = patched.program().definition();
    if (kGlobalsAddress + definition.globals_bytes > header.heap_begin) {
      refuse_hand_over(fmt::format("its globals grew from {} bytes to {}, which is into the heap",
                                   original.program().definition().globals_bytes,
                                   definition.globals_bytes));
    }
    check_parked_calls(builds_, original);
    std::vector<std::string> notes;
    note_fields(builds_, first_values_, notes);
    note_globals(builds_, original, notes);
    for (const RenumberedName& renumbered : builds_.renumbered_names())
      notes.push_back(
          fmt::format("{} is renumbered, and the world may hold its old number", renumbered.name));
    if (const auto& renumbering = builds_.renumbering())
      notes.push_back(*renumbering + ", and a plain integer may still hold its old numbers");
    std::memset(at(kGlobalsAddress), 0, header.heap_begin - kGlobalsAddress);
    game.adopt(constructor_bytes(original), spare_bytes(bytes));

    const std::set<const elf::Symbol*> replaced = settings_to_replace(builds_, original, patched);
    for (const BuildPair::Global& global : builds_.globals()) {
      if (replaced.contains(global.symbols[kOriginal]))
        notes.push_back(fmt::format("the constant {} has the patch's value",
                                    display_name(*global.symbols[kOriginal])));
    }
    Survey survey(builds_, bytes, replaced, first_values_);
    notes.insert(notes.end(), survey.notes.begin(), survey.notes.end());
    check_table_order(builds_, survey.census, replaced);
    survey.migration.allocate(game);
    Transplant transplant(builds_, survey.world, survey.census, survey.migration);
    if (!definition.owns_its_memory) correct_heap(transplant, header);
    // Default constructors must not use up, say, a global counter of ids.
    const Bytes constructed(patched.bytes(kGlobalsAddress, definition.globals_bytes));
    const Destination destination{game, patched, first_values_};
    survey.migration.rebuild(destination);
    std::ranges::copy(constructed, at(kGlobalsAddress));
    carry_globals(original, patched, replaced, transplant, destination);
    if (!definition.owns_its_memory) {
      const uint64_t root = header.root < header.heap_begin
                                ? builds_.translate(header.root).value_or(header.root)
                                : survey.migration.translate(header.root, survey.world.root_type())
                                      .value_or(header.root);
      ingame::world_header().root = root;
    }
    game.resume();
    for (std::string& note : notes) note = printable(note);
    return notes;
  }

 private:
  // Constants are left out, since the patch's constructors make those of a changed type anew.
  uint64_t spare_bytes(BytesView bytes) {
    if (builds_.changes().empty()) return least_spare_bytes_;
    if (measured_.data() == bytes.data() && measured_.size() == bytes.size()) return spare_bytes_;
    std::set<const elf::Symbol*> constants;
    for (const BuildPair::Global& global : builds_.globals()) {
      if (global.is_const && !is_function_static(*global.symbols[kOriginal]))
        constants.insert(global.symbols[kOriginal]);
    }
    const Survey survey(builds_, bytes, constants, first_values_);
    spare_bytes_ =
        survey.migration.spare_bytes() + room_for_constructors({builds_.program(kOriginal), bytes});
    measured_ = bytes;
    return spare_bytes_;
  }

  static void correct_heap(Transplant& transplant, const ingame::WorldHeader& header) {
    for (uint64_t address = header.heap_begin; address < header.heap_end; address += kPageBytes)
      transplant.correct(address, at(address), std::min(kPageBytes, header.heap_end - address));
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
  const uint64_t least_spare_bytes_;
  const FirstValues first_values_;
  BytesView measured_;  // The world that needs `spare_bytes_`.
  uint64_t spare_bytes_ = 0;
};

HandOver::HandOver(const Program& original, const Program& patched, uint64_t spare_bytes,
                   FirstValues first_values)
    : plan_(std::make_unique<Plan>(original, patched, spare_bytes, std::move(first_values))) {}
HandOver::~HandOver() = default;

uint64_t HandOver::world_bytes(BytesView original_world) const {
  return plan_->world_bytes(original_world);
}

std::vector<std::string> HandOver::carry_out(BytesView original_world, game::Game& game) const {
  return plan_->carry_out(original_world, game);
}

}  // namespace tickrec::types
