#pragma once

#include <lua.hpp>
#include <optional>

#include "base/bytes.hpp"

namespace tickrec::rerun {

// A digest of all that the globals lead to, by way of tables and upvalues. It is equal, in any
// process, for two states of one source that hold the same values. Nothing if one of those cannot
// be compared, as a pointer into the world cannot. Call it in protected mode.
std::optional<Bytes> digest_of_variables(lua_State* lua);

}  // namespace tickrec::rerun
