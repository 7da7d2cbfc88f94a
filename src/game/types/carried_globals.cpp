#include "game/types/carried_globals.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "game/types/global_kinds.hpp"

namespace tickrec::types {
namespace {

std::string kept_as_state(const elf::Symbol& constant) {
  return fmt::format("the world's {}, since the game can write through it", display_name(constant));
}

std::string taken_for_a_setting(const elf::Symbol& global) {
  return fmt::format(
      "the global {} has the patch's first value, since it had the original's. That is wrong if "
      "the game had set it back to that",
      display_name(global));
}

class Carrier {
 public:
  Carrier(const WorldView& original, const WorldView& patched, const TypeChanges& changes,
          Transplant& transplant)
      : original_(original),
        patched_(patched),
        changes_(changes),
        transplant_(transplant),
        relocation_(transplant.relocation()),
        places_(transplant.places()),
        contents_(transplant.contents()) {}

  void carry(std::vector<std::string>& notes);

 private:
  std::vector<const elf::Symbol*> settings_to_replace(std::vector<std::string>& notes);
  void leave_behind(const elf::Symbol& global, std::vector<std::string>& notes) const;
  void check_constructed_pointers(const std::vector<const elf::Symbol*>& replaced,
                                  std::vector<std::string>& notes);

  const WorldView& original_;
  const WorldView& patched_;
  const TypeChanges& changes_;
  Transplant& transplant_;
  Relocation& relocation_;
  const Locator& places_;
  Contents& contents_;
};

// The world keeps its own copy of one that is unchanged, or that it points into. That is no reason
// to refuse, since padding alone can make two tables differ.
std::vector<const elf::Symbol*> Carrier::settings_to_replace(std::vector<std::string>& notes) {
  std::vector<const elf::Symbol*> changed;
  for (const elf::Symbol& global : globals_of(original_.program())) {
    const elf::Symbol* patched =
        is_setting(changes_, global) ? relocation_.counterpart(global) : nullptr;
    if (patched == nullptr || patched->address < ingame::kGlobalsAddress ||
        contents_.are_equal(global, *patched)) {
      continue;
    }
    // One that needs no constructor is in the world only because it has a mutable member.
    const bool is_mutable = is_as_linked(patched_, *patched) && !is_as_linked(original_, global) &&
                            !changes_.global_at(global.address).is_integer;
    is_mutable ? notes.push_back(kept_as_state(global)) : changed.push_back(&global);
  }
  while (const auto pointer = contents_.find_pointer_into(changed)) {
    notes.push_back(fmt::format(
        "the world's {}, since {} points into it. If the patch changes it, that is missing",
        display_name(*pointer->owner), places_.locate(pointer->address).name));
    std::erase(changed, pointer->owner);
  }
  return changed;
}

// For a global that has been written, and has no counterpart.
void Carrier::leave_behind(const elf::Symbol& global, std::vector<std::string>& notes) const {
  const std::string name = display_name(global);
  if (relocation_.has_namesakes(global)) {
    refuse_hand_over(fmt::format(
        "the patch adds or removes statics named {}, which have only their order to go by", name));
  }
  if (!is_setting(changes_, global) && relocation_.is_in_another_scope(global)) {
    refuse_hand_over(fmt::format(
        "the patch changes the scope or linkage of the global {}, which would lose its value",
        name));
  }
  notes.push_back(fmt::format("the global {} is gone", name));
}

// A new or changed global was constructed beside the patch's own copies of the others. If it points
// into one of those, it goes on using a copy that the game no longer does.
void Carrier::check_constructed_pointers(const std::vector<const elf::Symbol*>& replaced,
                                         std::vector<std::string>& notes) {
  std::map<const elf::Symbol*, const elf::Symbol*> originals;  // By the patch's counterparts.
  for (const elf::Symbol& global : globals_of(original_.program())) {
    if (std::ranges::count(replaced, &global) == 0)
      originals[relocation_.counterpart(global)] = &global;
  }
  std::vector<const elf::Symbol*> fresh;
  std::vector<const elf::Symbol*> carried;
  for (const elf::Symbol& global : globals_of(patched_.program()))
    (originals.contains(&global) ? carried : fresh).push_back(&global);
  const Contents::Owners users = contents_.blocks_of(patched_, fresh);
  if (users.empty()) return;
  std::set<std::string> copies;
  for (const auto& [block, owner] : contents_.blocks_of(patched_, carried)) {
    const auto user = users.find(block);
    if (user == users.end()) continue;
    const std::string what = fmt::format("{}, but the patch's {} points into another copy of it",
                                         display_name(*owner), display_name(*user->second));
    if (!is_setting(changes_, *originals.at(owner)))
      refuse_hand_over("the world keeps its " + what);
    copies.insert(fmt::format("the world's {}, at other addresses", what));
  }
  notes.insert(notes.end(), copies.begin(), copies.end());
}

void Carrier::carry(std::vector<std::string>& notes) {
  const bool may_construct_more =
      changes_.original_types().constructed != changes_.patched_types().constructed;
  std::vector<std::string> overwritten;  // Of those that the patch's constructors wrote.
  std::optional<std::string> renumbered;
  const std::vector<const elf::Symbol*> replaced = settings_to_replace(notes);
  check_constructed_pointers(replaced, notes);
  for (const elf::Symbol& global : globals_of(original_.program())) {
    const std::string name = elf::demangle(global.name);
    const elf::Symbol* patched = relocation_.counterpart(global);
    if (patched == nullptr || patched->address < ingame::kGlobalsAddress) {
      if (!is_as_linked(original_, global) && !is_guard(global)) leave_behind(global, notes);
      continue;
    }
    // Nothing seems to have written it, so it is a setting, which the patch may tune.
    if (is_as_linked(original_, global) && is_as_linked(patched_, *patched)) {
      if (!is_setting(changes_, global) && !contents_.have_same_bytes(global, *patched) &&
          !contents_.are_equal(global, *patched))
        notes.push_back(taken_for_a_setting(global));
      continue;
    }
    if (changes_.is_another_functions(global, *patched))
      refuse_hand_over(fmt::format("{} has been written, and {}", name, kStaticsReordered));
    if (std::ranges::count(replaced, &global) > 0) {
      notes.push_back(fmt::format("the constant {} has the patch's value", name));
      if (changes_.global_at(global.address).is_integer) renumbered = name;
      continue;
    }
    if (changes_.global_at(global.address).leads_to_state && !is_function_static(global) &&
        !contents_.are_equal(global, *patched)) {
      notes.push_back(kept_as_state(global));
    }
    if (patched->size != global.size ||
        changes_.is_retyped_global(global.address, patched->address)) {
      refuse_hand_over(fmt::format("the global {} changed its type", name));
    }
    if (may_construct_more && !is_guard(global) && !is_as_linked(patched_, *patched) &&
        !contents_.are_equal(global, *patched)) {
      overwritten.push_back(name);
    }
    std::ranges::copy(original_.bytes(global.address, global.size),
                      reinterpret_cast<char*>(patched->address));
    transplant_.relocate(global.address, patched->address, global.size);
  }
  if (overwritten.empty()) return;
  if (renumbered) {
    refuse_hand_over(fmt::format(
        "the patch's constructors give {} another value, which may be an id that {} counts out",
        *renumbered, overwritten.front()));
  }
  notes.push_back(
      fmt::format("the world's {}. The patch changes how globals are constructed, and whatever "
                  "that adds there, "
                  "such as a registration, is missing",
                  fmt::join(overwritten, ", ")));
}

}  // namespace

void carry_globals(const WorldView& original, const WorldView& patched, const TypeChanges& changes,
                   Transplant& transplant, std::vector<std::string>& notes) {
  Carrier(original, patched, changes, transplant).carry(notes);
}

}  // namespace tickrec::types
