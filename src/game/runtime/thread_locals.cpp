// A game's thread_local variables are in its world: one set for the step, and one for each lane of
// its jobs, whichever threads run them. A set is made when it is first used.
//
// An OutsideWorld scope has a spare set, outside the world. But a compiler takes a variable's
// address for a constant, and may use one look-up on both sides of the scope's edge. In a game
// where that can happen, both sides get the address of the world's set, and the two sets change
// places at the edge.
#include "game/runtime/thread_locals.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "game/runtime/process.hpp"

// A global like the game's own, so that a comparison reaches them.
[[gnu::section(
    ".gnu.linkonce.b.thread_locals")]] char* thread_local_sets[1 + tickrec::ingame::kJobLanes];

extern "C" void* __real___cxa_get_globals();

namespace tickrec::ingame {
namespace {

// What __tls_get_addr() is given.
struct Variable {
  uint64_t library;
  uint64_t offset;
};

void* (*find_in_thread)(const Variable*) = nullptr;
size_t this_library = 0;
Elf64_Phdr layout;
char* spare_sets = nullptr;
constexpr uint32_t kDrawingSet = kSpareSets - 1;

bool swaps_at_scopes = false;
struct Swap {
  char* home = nullptr;  // Where the spare set's variables were used. They may point to themselves.
  bool is_in_effect = false;
};
std::array<Swap, 1 + kJobLanes> swaps;

char* spare_set(uint32_t lane) { return spare_sets + lane * spare_set_bytes(layout); }

char* filled(void* set) {
  return static_cast<char*>(
      std::memcpy(set, reinterpret_cast<void*>(layout.p_vaddr), layout.p_filesz));
}

char* worlds_set() {
  char*& set = thread_local_sets[lane_number()];
  if (set == nullptr) set = filled(allocate_in_world(layout.p_memsz, layout.p_align));
  return set;
}

// Older compilers call this with any alignment.
[[gnu::force_align_arg_pointer]] void* find(const Variable* variable) {
  if (!is_in_call() || variable->library != this_library) return find_in_thread(variable);
  if (!process.may_use_heap) return spare_set(kDrawingSet) + variable->offset;
  const bool is_spare = lane().outside_depth > 0 && !swaps_at_scopes;
  return (is_spare ? spare_set(lane_number()) : worlds_set()) + variable->offset;
}

// What is equal is not written, so that a large buffer which neither side uses costs little.
void swap_sets(char* one, char* other) {
  constexpr uint64_t kPartBytes = 512;  // A fibre's stack may be small.
  for (uint64_t at = 0; at < layout.p_memsz; at += kPartBytes) {
    const uint64_t size = std::min(kPartBytes, layout.p_memsz - at);
    if (std::memcmp(one + at, other + at, size) == 0) continue;
    std::array<char, kPartBytes> kept;
    std::memcpy(kept.data(), one + at, size);
    std::memcpy(one + at, other + at, size);
    std::memcpy(other + at, kept.data(), size);
  }
}

void swap_in() {
  Swap& swap = swaps[lane_number()];
  char *const home = worlds_set(), *const spare = spare_set(lane_number());
  if (std::exchange(swap.home, home) != home) filled(std::memset(spare, 0, layout.p_memsz));
  swap_sets(home, spare);
  swap.is_in_effect = true;
}

void swap_out() {
  Swap& swap = swaps[lane_number()];
  if (std::exchange(swap.is_in_effect, false)) swap_sets(swap.home, spare_set(lane_number()));
}

}  // namespace

void stand_in_for_thread_locals(uint64_t& import, size_t library, const Elf64_Phdr& segment,
                                char* spare) {
  find_in_thread = reinterpret_cast<decltype(find_in_thread)>(import);
  import = reinterpret_cast<uint64_t>(&find);
  this_library = library;
  layout = segment;
  spare_sets = spare;
  for (uint32_t lane = 0; lane < kSpareSets; ++lane) filled(spare_set(lane));
}

void reset_thread_locals(char* set, uint64_t begin, uint64_t end) {
  const auto* const first = reinterpret_cast<const char*>(layout.p_vaddr);
  for (uint64_t at = begin; set != nullptr && at < end; ++at)
    set[at] = at < layout.p_filesz ? first[at] : '\0';
}

void swap_thread_locals_at_scopes() { swaps_at_scopes = true; }

// Another thread is outside the world anyway, and must leave the step's count alone.
void enter_scope() {
  if (!is_worlds_thread()) return;
  if (swaps_at_scopes && allocates_in_world()) swap_in();
  ++lane().outside_depth;
}

void leave_scope() {
  if (!is_worlds_thread()) return;
  if (--lane().outside_depth == 0) swap_out();
}

void leave_open_scopes() { swap_out(); }

void forget_scopes() {
  lane().outside_depth = 0;
  if (Swap& swap = swaps[lane_number()]; swap.is_in_effect) swap = {};
}

// The exceptions in flight are thread_local too. They pass in and out of OutsideWorld scopes, and
// unwinding leaves their address in every frame, so they have a fixed place of their own.
extern "C" {

void* __wrap___cxa_get_globals() {
  return is_in_call() && !owns_its_memory() ? &lane().exceptions : __real___cxa_get_globals();
}

void* __wrap___cxa_get_globals_fast() { return __wrap___cxa_get_globals(); }

}  // extern "C"
}  // namespace tickrec::ingame
