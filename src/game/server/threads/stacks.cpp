#include "game/server/threads/stacks.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>

REAL(mmap);
REAL(munmap);
REAL(madvise);
extern "C" void tickrec_start_thread();  // In switches.S.

namespace tickrec::ingame {
namespace {

// Each stack has whole slots, of which the lowest starts with its guard.
constexpr uint64_t kSlotBytes = 1 << 20;
constexpr uint64_t kSlots = kThreadStacksBytes / kSlotBytes;
constexpr uint64_t kGuardBytes = 64 << 10;
// A gate reads this far above a caller's frame, for the arguments of a variadic function.
constexpr uint64_t kHeadroomBytes = kPageBytes;
// As Linux gives, until half of the room has gone. Later threads get one slot.
constexpr uint64_t kDefaultSlots = 8;
// As much as a thread usually reaches is wiped, which costs less than the page faults that would
// bring it back. The kernel takes the rest.
constexpr uint64_t kLeastWipedBytes = 8 << 10, kMostWipedBytes = 256 << 10;
constexpr uint64_t kLeastCopyBytes = 8 << 10;

static_assert(kExchangeAddress + sizeof(Exchange) <= kThreadStacksAddress &&
              kThreadStacksAddress + kThreadStacksBytes <= LANE_STACKS);

// What this process has mapped, by the highest slot of each stack. All below `pointer` is zeros,
// unless it has been used.
struct Mapped {
  uint64_t bottom;
  uint64_t pointer;
  bool is_used;
  uint64_t wiped_bytes;
};
TICKREC_OUTSIDE std::array<Mapped, kSlots> mapped{};
TICKREC_OUTSIDE uint32_t mapped_count = 0;
TICKREC_OUTSIDE bool has_range = false;
TICKREC_OUTSIDE const ThreadStack* argument = nullptr;  // For what runs aside.

char* at(uint64_t address) { return reinterpret_cast<char*>(address); }
uint64_t slot_of(uint64_t address) { return (address - kThreadStacksAddress) / kSlotBytes; }

void for_each_stack(const auto& visit) {
  for (Thread* thread = first_thread(); thread != nullptr; thread = thread->following()) {
    if (thread->stack.top != 0) visit(thread->stack);
  }
}

void map_zeros(uint64_t begin, uint64_t end, int access) {
  const int flags =
      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (has_range ? MAP_FIXED : MAP_FIXED_NOREPLACE);
  if (__real_mmap(at(begin), end - begin, access, flags, -1, 0) != at(begin))
    fail_call("the machine has no memory for its threads' stacks");
  const int games_errno = errno;
  __real_madvise(at(begin), end - begin, MADV_NOHUGEPAGE);
  errno = games_errno;
}

void unmap_all() {
  map_zeros(kThreadStacksAddress, kThreadStacksAddress + kThreadStacksBytes, PROT_NONE);
  has_range = true;
  mapped = {};
  mapped_count = 0;
}

[[gnu::destructor(101)]] void give_range_back() {
  if (has_range && !is_in_call()) __real_munmap(at(kThreadStacksAddress), kThreadStacksBytes);
}

void map(const ThreadStack& stack) {
  if (!has_range) unmap_all();
  map_zeros(stack.bottom, stack.top + kHeadroomBytes, PROT_READ | PROT_WRITE);
  mapped[slot_of(stack.top)] = {stack.bottom, stack.pointer, false, kLeastWipedBytes};
  ++mapped_count;
}

void unmap(const ThreadStack& stack) {
  map_zeros(stack.bottom, stack.top + kHeadroomBytes, PROT_NONE);
  mapped[slot_of(stack.top)] = {};
  --mapped_count;
}

void aside(void (*work)(int), const ThreadStack& stack) {
  argument = &stack;
  run_aside(work);
}

bool is_mapped_as_world_says() {
  uint32_t count = 0;
  bool agrees = has_range;
  for_each_stack([&](const ThreadStack& stack) {
    const Mapped& here = mapped[slot_of(stack.top)];
    agrees &= here.bottom == stack.bottom && here.pointer == stack.pointer && !here.is_used;
    ++count;
  });
  return agrees && count == mapped_count;
}

void wipe_unused_part(const ThreadStack& stack) {
  Mapped& here = mapped[slot_of(stack.top)];
  if (!here.is_used) return;
  const uint64_t deep =
      std::max(stack.bottom, (stack.pointer - here.wiped_bytes) / kPageBytes * kPageBytes);
  const uint64_t quarter = (stack.pointer - deep) / 4;
  if (here.wiped_bytes < kMostWipedBytes && std::memcmp(at(deep), at(deep + quarter), quarter) != 0)
    here.wiped_bytes *= 2;
  std::memset(at(deep), 0, stack.pointer - deep);
  const int games_errno = errno;
  if (__real_madvise(at(stack.bottom), deep - stack.bottom, MADV_DONTNEED) != 0)
    map_zeros(stack.bottom, deep, PROT_READ | PROT_WRITE);
  errno = games_errno;
  here.pointer = stack.pointer;
  here.is_used = false;
}

// Only what has changed is written, so that only that is hashed again.
void copy_to_world(ThreadStack& stack) {
  constexpr uint64_t kPartBytes = 1024;
  const uint64_t earlier_pointer = mapped[slot_of(stack.top)].pointer;
  if (const uint64_t bytes = stack.top - stack.pointer; bytes > stack.copy_bytes) {
    if (stack.copy != 0) release_in_world(at(stack.copy));
    stack.copy_bytes = std::max(kLeastCopyBytes, std::bit_ceil(bytes));
    stack.copy = reinterpret_cast<uint64_t>(allocate_in_world(stack.copy_bytes, Heap::kAlignment));
  } else if (earlier_pointer < stack.pointer) {
    std::memset(at(stack.copy_of(earlier_pointer)), 0, stack.pointer - earlier_pointer);
  }
  for (uint64_t from = stack.pointer; from < stack.top; from += kPartBytes) {
    const uint64_t bytes = std::min(kPartBytes, stack.top - from);
    char* const to = at(stack.copy_of(from));
    if (std::memcmp(to, at(from), bytes) != 0) std::memcpy(to, at(from), bytes);
  }
}

// The first of so many free slots in a row, or kSlots. A `count` of 0 is set to the default.
uint64_t find_slots(uint64_t& count) {
  std::array<bool, kSlots> is_taken{};
  uint64_t taken = 0;
  for_each_stack([&](const ThreadStack& stack) {
    for (uint64_t slot = slot_of(stack.bottom); slot <= slot_of(stack.top); ++slot, ++taken)
      is_taken[slot] = true;
  });
  if (count == 0) count = taken < kSlots / 2 ? kDefaultSlots : 1;
  for (uint64_t slot = 0, free = 0; slot < kSlots; ++slot) {
    free = is_taken[slot] ? 0 : free + 1;
    if (free == count) return slot + 1 - count;
  }
  return kSlots;
}

}  // namespace

bool make_stack(ThreadStack& stack, uint64_t bytes) {
  if (bytes > kThreadStacksBytes) return false;
  uint64_t slots =
      bytes == 0 ? 0 : round_up(bytes + kGuardBytes + kHeadroomBytes, kSlotBytes) / kSlotBytes;
  const uint64_t first = find_slots(slots);
  if (first == kSlots) return false;
  const uint64_t begin = kThreadStacksAddress + first * kSlotBytes;
  stack.bottom = begin + kGuardBytes;
  stack.top = begin + slots * kSlotBytes - kHeadroomBytes;
  stack.pointer = stack.top - sizeof(SavedRegisters);
  aside([](int) { map(*argument); }, stack);

  auto& registers = *reinterpret_cast<SavedRegisters*>(stack.pointer);
  asm volatile("stmxcsr %0; fnstcw %1" : "=m"(registers.mxcsr), "+m"(registers.x87_control));
  registers.mxcsr &= MXCSR_MODES;
  registers.rip = reinterpret_cast<uint64_t>(&tickrec_start_thread);
  copy_to_world(stack);
  return true;
}

void free_stack(ThreadStack& stack) {
  aside([](int) { unmap(*argument); }, stack);
  release_in_world(at(stack.copy));
  stack = {};
}

void take_stacks_from_world() {
  run_aside([](int) {
    if (!is_mapped_as_world_says()) {
      unmap_all();
      for_each_stack(map);
    }
    for_each_stack([](const ThreadStack& stack) {
      std::memcpy(at(stack.pointer), at(stack.copy_of(stack.pointer)), stack.top - stack.pointer);
    });
  });
}

// One that has not run may have been written all the same, through a pointer.
void put_stacks_in_world() {
  for_each_stack(copy_to_world);
  run_aside([](int) { for_each_stack(wipe_unused_part); });
}

void note_use(const ThreadStack& stack) { mapped[slot_of(stack.top)].is_used = true; }

}  // namespace tickrec::ingame
