// The registers that no call keeps, and that switches.S leaves alone: the x87 stack, and the upper
// parts of the vector registers.
#pragma once

namespace tickrec::ingame {

// Has each switch and each call out of the world clear the vectors' upper parts from now on.
void start_clearing_uppers();

// Calls `pause` with those registers clear, and puts them back. What it keeps on the stack
// meanwhile depends only on their values.
void keeping_wide_registers(void (*pause)());

}  // namespace tickrec::ingame
