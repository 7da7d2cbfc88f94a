#include "game/runtime/outside_memory.hpp"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <csignal>

#include "game/runtime/process.hpp"

REAL(mmap);
REAL(munmap);

namespace tickrec::ingame {
namespace {

constexpr uint64_t kJobStackBytes = kOutsideStackEnd - kOutsideGuardBytes;
constexpr uint64_t kGrowthBytes = 1 << 20;

// It lies between the stack and the heap.
struct alignas(kPageBytes) Slot {
  FreeLists lists;
  uint64_t end;
  std::atomic_flag is_locked;

  void lock() {
    while (is_locked.test_and_set()) continue;
  }
  void unlock() { is_locked.clear(); }
};

uint64_t start_of(uint64_t slot) {
  return kOutsideMemoryAddress + slot * kOutsideSlotBytes + kOutsideGuardBytes;
}
Slot& slot_numbered(uint64_t slot) {
  return *reinterpret_cast<Slot*>(start_of(slot) + kJobStackBytes);
}
Slot& slot_around(uint64_t address) {
  return slot_numbered((address - kOutsideMemoryAddress) / kOutsideSlotBytes);
}

bool map_zeros(uint64_t address, uint64_t bytes) {
  void* const place = reinterpret_cast<void*>(address);
  return __real_mmap(place, bytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1,
                     0) == place;
}

bool grow(Slot& slot, uint64_t least_bytes) {
  const uint64_t left = kOutsideSlotBytes - kGrowthBytes - slot.end % kOutsideSlotBytes;
  if (least_bytes >= left) return false;
  const uint64_t bytes = round_up(least_bytes + 1, kGrowthBytes);
  if (!map_zeros(slot.end, bytes)) return false;
  Heap(slot.lists).extend_region(slot.end, slot.end + bytes);
  slot.end += bytes;
  return true;
}

}  // namespace

void* map_outside_memory(uint32_t slot) {
  if (!map_zeros(start_of(slot) - kOutsideGuardBytes, kOutsideSignalStackBytes)) return nullptr;
  if (!map_zeros(start_of(slot), kJobStackBytes + kGrowthBytes)) return nullptr;
  Slot& mapped = slot_numbered(slot);
  mapped.end = start_of(slot) + kJobStackBytes + kGrowthBytes;
  Heap(mapped.lists).add_region(reinterpret_cast<uint64_t>(&mapped + 1), mapped.end);
  return reinterpret_cast<char*>(&mapped) - kOutsideFlagBytes;
}

void unmap_outside_memory(uint32_t slot) {
  const uint64_t gap = start_of(slot) - kOutsideGuardBytes;
  __real_munmap(reinterpret_cast<void*>(gap), slot_numbered(slot).end - gap);
}

// A server's sigaltstack() is that of its own threads.
void use_signal_stack_of(uint32_t slot) {
  const stack_t stack{.ss_sp = reinterpret_cast<void*>(start_of(slot) - kOutsideGuardBytes),
                      .ss_flags = 0,
                      .ss_size = kOutsideSignalStackBytes};
  int64_t call = SYS_sigaltstack;
  asm volatile("syscall" : "+a"(call) : "D"(&stack), "S"(nullptr) : "rcx", "r11", "memory");
}

void* allocate_in_outside_job(uint64_t size, uint64_t alignment) {
  Slot& slot = slot_around(stack_address());
  slot.lock();
  void* payload = Heap(slot.lists).allocate(size, alignment);
  if (payload == nullptr && grow(slot, Heap::shortfall(slot.end, size, alignment)))
    payload = Heap(slot.lists).allocate(size, alignment);
  slot.unlock();
  return payload;
}

void release_outside_memory(void* payload) {
  Slot& slot = slot_around(reinterpret_cast<uint64_t>(payload));
  slot.lock();
  Heap(slot.lists).release(payload);
  slot.unlock();
}

}  // namespace tickrec::ingame
