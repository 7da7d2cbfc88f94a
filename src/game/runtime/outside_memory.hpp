// The stack and heap of an outside job. They start as zeros, at an address that the world chooses.
// So what the job leaves in its result's padding is the same in every process.
#pragma once

#include "game/runtime/lanes.hpp"
#include "game/runtime/thread_table.hpp"

namespace tickrec::ingame {

constexpr uint64_t kOutsideMemoryAddress = 0x2c00'0000'0000;
constexpr uint64_t kOutsideSlotBytes = uint64_t{1} << 32;
// A slot has a gap, the stack, and from here on the heap. The gap starts with a stack for signals.
constexpr uint64_t kOutsideSignalStackBytes = 256 << 10;
constexpr uint64_t kOutsideGuardBytes = 1 << 20;
constexpr uint64_t kOutsideStackEnd = kOutsideGuardBytes + (8 << 20);
constexpr uint64_t kOutsideFlagBytes = 64;  // Of the stack's top: see outside_failure.hpp.

inline bool is_outside_memory(const void* pointer) {
  return reinterpret_cast<uint64_t>(pointer) - kOutsideMemoryAddress <
         kMostThreads * kOutsideSlotBytes;
}
inline bool is_in_outside_job() { return is_outside_memory(__builtin_frame_address(0)); }

// Returns the top of its stack, or null if the machine has no memory. `slot` < kMostThreads.
void* map_outside_memory(uint32_t slot);
void unmap_outside_memory(uint32_t slot);
// For the calling thread, so that a handler can run though the job has overflowed its stack.
void use_signal_stack_of(uint32_t slot);

// From the calling job's heap. Returns zeros, or null if that is full.
void* allocate_in_outside_job(uint64_t size, uint64_t alignment);
// Any thread may call it.
void release_outside_memory(void* payload);

}  // namespace tickrec::ingame
