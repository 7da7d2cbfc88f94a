// For the length of a parallel loop, each job has a part of the world's heap to itself. It can then
// allocate without waiting for the others, and at addresses that do not depend on them.
#pragma once

#include <cstdint>

namespace tickrec::ingame {

void lend_job_heaps(uint32_t lanes);
// Of the first `lanes`. What their jobs kept stays where it is, as blocks of the world's heap.
void take_back_job_heaps(uint32_t lanes);

// ---- From a job ----

// Null if its part has no room. The job then has its turn, and may use the world's heap.
void* allocate_in_job(uint64_t size, uint64_t alignment);
void release_in_job(void* payload);
bool resize_in_job(void* payload, uint64_t size);

}  // namespace tickrec::ingame
