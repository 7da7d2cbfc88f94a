#pragma once

#include "game/compare/build_pair.hpp"

namespace tickrec::types {

// Among a hand-over's guesses, this comes before the name of such a global.
constexpr std::string_view kGuessedGlobal = "the global ";

// The indexes of those of `builds.globals()` that may be paired wrongly: statics of one name in one
// function, which go by their order, and a name that is now in another function, scope or file. A
// pair is beyond doubt if the patch changes no function that uses it.
std::vector<size_t> find_guessed_globals(BuildPair& builds);

}  // namespace tickrec::types
