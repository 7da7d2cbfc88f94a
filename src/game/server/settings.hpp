// What `tickrec record` has told a server. It is in the world from step 0 on.
#pragma once

#include <cstdint>

namespace tickrec::ingame {

extern uint32_t steps_per_second;
// The whole path of the ordinary program, as /proc/self/exe would give it.
extern const char* program_path;

}  // namespace tickrec::ingame
