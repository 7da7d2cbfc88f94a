// The standard streams belong to the process, which the server shares. Nothing of them may make a
// re-run differ from its room.
#pragma once

#include <cstdio>

namespace tickrec::ingame {

// Whether it is a stand-in for stdout or stderr.
bool is_console(const FILE* stream);

// Once std::cout and its kin are constructed.
void remember_first_console_formats();
// Call it aside, before each call that plays.
void carry_console_formats();

}  // namespace tickrec::ingame
