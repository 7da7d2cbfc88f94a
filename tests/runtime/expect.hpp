#pragma once

#include <tickrec/game.hpp>

// Ends the room, or the re-run, unless it holds.
#define EXPECT(condition) ((condition) ? void() : tickrec_fail("untrue: " #condition))
