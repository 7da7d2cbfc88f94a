#pragma once

#include <optional>
#include <set>
#include <string>

#include "state/compare/walk.hpp"

namespace tickrec::types {

// The first of these that the two games have left unlike, as a clause: an environment variable, the
// working folder, the global locale, and the collector of one of `lua_states`.
std::optional<std::string> find_unlike_setting(Walk& walk,
                                               const std::set<Both<uint64_t>>& lua_states);

}  // namespace tickrec::types
