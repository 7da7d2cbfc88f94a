#pragma once

#include <link.h>

#include "game/runtime/job_requests.hpp"

#include "game/runtime/lanes.hpp"

extern char* thread_local_sets[1 + tickrec::ingame::kJobLanes];

namespace tickrec::ingame {

// For the scopes of the step and of each lane, and one for drawing.
constexpr uint32_t kSpareSets = 1 + kJobLanes + 1;

inline uint64_t spare_set_bytes(const Elf64_Phdr& segment) {
  return round_up(segment.p_memsz, kPageBytes);
}

// Takes the place of __tls_get_addr(), whose address is in `import`. `spare` is outside the world,
// at a fixed address, and has room for kSpareSets.
void stand_in_for_thread_locals(uint64_t& import, size_t library, const Elf64_Phdr& segment,
                                char* spare);
void swap_thread_locals_at_scopes();

// The edges of this lane's OutsideWorld scopes, which nest.
void enter_scope();
void leave_scope();
// As a call or a job ends, and as one begins, since the last may have failed within a scope.
void leave_open_scopes();
void forget_scopes();

// Gives that part of a set its first values again. The set may be null.
void reset_thread_locals(char* set, uint64_t begin, uint64_t end);

}  // namespace tickrec::ingame
