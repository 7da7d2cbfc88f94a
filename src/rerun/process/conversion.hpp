#pragma once

#include "game/loader/game.hpp"
#include "rerun/process/player.pb.h"

namespace tickrec::rerun {

// The child's part of a rebase, which runs the new build's constructors. The world's file has a
// recorded world and then its library. On return it starts with that world as `game` can play it,
// and `answer` has its size and notes. Throws kRefused.
void convert_world_file(const Conversion& order, game::Game& game, BytesView library,
                        Answer& answer);

}  // namespace tickrec::rerun
