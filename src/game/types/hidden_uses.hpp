// Uses of a type that no member's or global's declaration shows as one. A hand-over cannot correct
// them, so it is refused if the patch changes that type.
#pragma once

#include "game/types/type_changes.hpp"

namespace tickrec::types {

// A pointer to a member is only an offset, into its class or its vtable. Throws kRefused if the
// world can hold one that the patch puts out of date.
void check_pointers_to_members(const Program& original, const TypeChanges& changes);

// For an engine that owns its memory, and whose save wrote `saved_bytes`. Throws kRefused if they
// may hold an undescribed struct that the patch changes.
void check_saved_structs(const Program& original, uint64_t saved_bytes, const TypeChanges& changes,
                         std::vector<std::string>& notes);

// A std::any, a shared_ptr<void>, a delegate or a coroutine keeps a value of a type that only the
// function or vtable beside it knows. Given that symbol in both builds, returns what the patch
// changes about such a value, as a clause.
std::optional<std::string> change_behind(const elf::Symbol& original, const elf::Symbol& patched,
                                         const TypeChanges& changes);

}  // namespace tickrec::types
