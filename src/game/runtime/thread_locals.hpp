#pragma once

#include <link.h>

#include "game/runtime/job_requests.hpp"

namespace tickrec::ingame {

inline uint64_t spare_set_bytes(const Elf64_Phdr& segment) {
  return round_up(segment.p_memsz, kPageBytes);
}

// Takes the place of __tls_get_addr(), whose address is in `import`. `spare` is outside the world,
// at a fixed address, and has room for a set for the step and for each lane.
void stand_in_for_thread_locals(uint64_t& import, size_t library, const Elf64_Phdr& segment,
                                char* spare);

}  // namespace tickrec::ingame
