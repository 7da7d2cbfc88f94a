// A game's thread_local variables are in its world: one set for the step, and one for each lane of
// its jobs, whichever threads run them. A set is made when it is first used.
#include "game/runtime/thread_locals.hpp"

#include <cstring>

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

char* spare_set(uint32_t lane) { return spare_sets + lane * spare_set_bytes(layout); }

char* filled(void* set) {
  return static_cast<char*>(
      std::memcpy(set, reinterpret_cast<void*>(layout.p_vaddr), layout.p_filesz));
}

// What must not change the world, such as drawing or a logger, has a spare set outside it. Older
// compilers call this with any alignment.
[[gnu::force_align_arg_pointer]] void* find(const Variable* variable) {
  if (!is_in_call() || variable->library != this_library) return find_in_thread(variable);
  if (!allocates_in_world()) return spare_set(lane_number()) + variable->offset;
  char*& set = thread_local_sets[lane_number()];
  if (set == nullptr) set = filled(allocate_in_world(layout.p_memsz, layout.p_align));
  return set + variable->offset;
}

}  // namespace

void stand_in_for_thread_locals(uint64_t& import, size_t library, const Elf64_Phdr& segment,
                                char* spare) {
  find_in_thread = reinterpret_cast<decltype(find_in_thread)>(import);
  import = reinterpret_cast<uint64_t>(&find);
  this_library = library;
  layout = segment;
  spare_sets = spare;
  for (uint32_t lane = 0; lane <= kJobLanes; ++lane) filled(spare_set(lane));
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
