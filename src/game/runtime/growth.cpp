// The world of a game that has no heap_bytes() grows at its end, by as little as it must. It never
// shrinks.
#include <algorithm>

#include "game/runtime/process.hpp"

namespace tickrec::ingame {
namespace {

// A block this large starts where a checkpoint's chunk does. A new build that moves or lengthens it
// then leaves its chunks as they were, and recorders have them already. The gap that this leaves is
// at most a quarter of the block, and serves smaller ones. A fixed heap may have no room for it.
constexpr uint64_t kChunkAlignedBytes = 4 * kWorldGrainBytes;

}  // namespace

bool grow_world(uint64_t bytes) {
  WorldHeader& world = world_header();
  if (!process.may_grow || bytes > kWorldLimitAddress - world.heap_end) return false;
  bytes = round_up(bytes, kWorldGrainBytes);
  // The machine's memory is no part of the world, so the game must not play on without it.
  if (ask_loader(Request::kGrow, nullptr, world.heap_end, nullptr, bytes) < 0)
    fail_call("the machine has no memory for its world to grow by %lu bytes", bytes);
  world.heap_end += bytes;
  return true;
}

void fail_as_full(const char* need) {
  fail_call("its world is full: %s. %s", need,
            tickrec_game_definition.heap_bytes != nullptr
                ? "Return more from heap_bytes(), or remove that and the world grows"
                : "A world can grow to 4 GiB");
}

void* try_to_allocate_in_world(uint64_t size, uint64_t alignment) {
  take_turn();
  if (process.may_grow && size >= kChunkAlignedBytes)
    alignment = std::max(alignment, kWorldGrainBytes);
  if (void* payload = heap().allocate(size, alignment)) return payload;
  const uint64_t end = world_header().heap_end;
  if (!grow_world(Heap::shortfall(end, size, alignment))) return nullptr;
  heap().extend_region(end, world_header().heap_end);
  return heap().allocate(size, alignment);
}

}  // namespace tickrec::ingame
