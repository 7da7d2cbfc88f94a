// What the code linked into a game keeps for itself. The linker puts it outside the world.
#pragma once

#include "ingame/exchange.hpp"
#include "ingame/heap.hpp"

namespace tickrec::ingame {

struct Process {
  // False while the dynamic loader runs the C++ runtime's constructors, and between calls.
  bool may_use_heap = false;
  int outside_depth = 0;
  void* own_state = nullptr;  // Of a game that owns its memory.
  uint64_t saved_bytes = 0;   // By the save that is running.
};
extern Process process;

inline bool owns_its_memory() { return tickrec_game_definition.save != nullptr; }
inline Heap heap() { return Heap(world_header().free_lists); }

// These two end the call if the world is full, or the pointer was not allocated.
void* allocate_in_world(uint64_t size, uint64_t alignment);
void release_in_world(void* payload);

void open_standard_streams();
void copy_c_locale();

// Abandons the game's stack, and makes the loader throw.
[[noreturn, gnu::format(printf, 1, 2)]] void fail_call(const char* format, ...);

}  // namespace tickrec::ingame
