#pragma once

#include "game/server/descriptor.hpp"

namespace tickrec::ingame {

// The standard input of `tickrec record`.
SharedDescription console_input();

}  // namespace tickrec::ingame
