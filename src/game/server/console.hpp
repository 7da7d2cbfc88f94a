#pragma once

#include "game/server/descriptor.hpp"

namespace tickrec::ingame {

// The standard input of `tickrec record`.
SharedDescription console_input();
// As read() of one byte of it, but only once that byte's whole line has come. So std::cin, which
// starts afresh in each step, never waits in the middle of one.
int64_t read_letter_of_line(unsigned char& letter);

}  // namespace tickrec::ingame
