// Questions about a struct or an enum as the debug information lays it out.
#pragma once

#include "game/types/debug_types.hpp"
#include "game/types/program.hpp"

namespace tickrec::types {

// Whether the original's bytes mean the same to the patch.
bool still_fits(const DebugTypes::Layout& original, const DebugTypes::Layout& patched);
// A clause, such as "'armour' is new".
std::string first_change(const DebugTypes::Layout& original, const DebugTypes::Layout& patched);
// The bytes from a member's start to the next one's.
uint64_t room_of(const DebugTypes::Layout& layout, const DebugTypes::Member& member);
// Whether a member is a standard container that owns memory, so that its bytes cannot be saved.
bool has_container(const DebugTypes::Layout& layout);

// A schema has no qualified names, so a namesake of the same size passes too.
bool may_describe(const Type& type, const std::string& name, const DebugTypes::Layout& layout);
// The members that `type` leaves out, without their offsets.
DebugTypes::Layout undescribed_part(const DebugTypes::Layout& layout, const Type& type);

}  // namespace tickrec::types
