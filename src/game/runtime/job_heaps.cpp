#include "game/runtime/job_heaps.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "game/runtime/process.hpp"

namespace tickrec::ingame {
namespace {

// A part is cut from the smallest free block that has the least. So what one loop leaves of it is
// lent again to the next, until at most a quarter is left for other uses.
constexpr uint64_t kLeastPartBytes = 16 << 10;
constexpr uint64_t kMostPartBytes = 64 << 10;

struct alignas(64) JobHeap {  // No two share a cache line.
  FreeLists lists;
  Heap::Part part;
  bool is_given_back;
  // Blocks from elsewhere that the job has freed, each of which now points to the one before.
  void* last_put_off;

  Heap heap() { return Heap(lists); }
  bool may_change(const void* payload) const { return is_given_back || part.contains(payload); }
};

std::array<JobHeap, kJobLanes> job_heaps;

JobHeap& own_heap() { return job_heaps[lane_number() - 1]; }
Heap heap_in_use(JobHeap& job) { return job.is_given_back ? heap() : job.heap(); }

}  // namespace

void lend_job_heaps(uint32_t lanes) {
  for (JobHeap& job : std::span(job_heaps).first(lanes)) {
    const uint64_t found = heap().usable_bytes_found_for(kLeastPartBytes);
    void* const payload = try_to_allocate_in_world(
        found == 0 ? kMostPartBytes : std::min(found, kMostPartBytes), Heap::kAlignment);
    job.part = payload != nullptr ? job.heap().borrow(payload) : Heap::Part{};
    job.is_given_back = false;
  }
}

void take_back_job_heaps(uint32_t lanes) {
  for (JobHeap& job : std::span(job_heaps).first(lanes)) {
    if (!std::exchange(job.is_given_back, true)) heap().take_back(job.heap(), job.part);
    while (void* const payload = job.last_put_off) {
      job.last_put_off = *static_cast<void**>(payload);
      check_allocated(payload);
      heap().release(payload);
    }
  }
}

void* allocate_in_job(uint64_t size, uint64_t alignment) {
  if (void* const payload = own_heap().heap().allocate(size, alignment)) return payload;
  take_turn();
  take_back_job_heaps(lane_number());
  return nullptr;
}

void release_in_job(void* payload) {
  JobHeap& own = own_heap();
  if (own.may_change(payload)) return heap_in_use(own).release(payload);
  *static_cast<void**>(payload) = std::exchange(own.last_put_off, payload);
}

bool resize_in_job(void* payload, uint64_t size) {
  JobHeap& own = own_heap();
  return own.may_change(payload) ? heap_in_use(own).resize(payload, size)
                                 : size <= Heap::usable_bytes(payload);
}

}  // namespace tickrec::ingame
