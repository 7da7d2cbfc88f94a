// Tells the globals that are part of a game's state from those that only configure it.
#pragma once

#include "game/types/type_changes.hpp"
#include "game/types/world_view.hpp"

namespace tickrec::types {

constexpr std::string_view kStaticsReordered =
    "the patch reorders the statics of that name, which have only their order to go by";

// A function's static is set on first use, perhaps from the world, so it is state even if const.
inline bool is_function_static(const elf::Symbol& global) { return global.name.starts_with("_ZZ"); }

// Whether a global still holds the value that it has in its library's file.
bool is_as_linked(const WorldView& world, const elf::Symbol& global);
// Whether a global of the original is as its constructor left it, however long the game has played.
bool is_setting(const TypeChanges& changes, const elf::Symbol& global);
// Whether the original has written it, and may again.
bool is_state(const WorldView& original, const TypeChanges& changes, const elf::Symbol& symbol);

// The compiler's note that a static has been constructed.
bool is_guard(const elf::Symbol& global);
// Nothing if the symbol is no vtable.
std::optional<std::string> class_of_vtable(const elf::Symbol& symbol);

}  // namespace tickrec::types
