// What the code linked into a game keeps for itself. The linker puts it outside the world.
#pragma once

#include "game/runtime/engine_threads.hpp"
#include "game/runtime/exchange.hpp"
#include "game/runtime/gates.h"
#include "game/runtime/heap.hpp"
#include "game/runtime/import_traits.hpp"
#include "game/runtime/lanes.hpp"

// The linker puts the runtime's globals outside the world, but for those that are marked so.
#define IN_WORLD(name) __attribute__((section(".gnu.linkonce.b." #name)))
// Declares libc's own version of a function that the runtime stands in front of.
#define REAL(name) extern "C" decltype(name) __real_##name
// In src/game/server: declares the runtime's version of a function that both stand in front of.
#define RUNTIME(name) extern "C" decltype(name) __runtime_##name
// Stands in front of `name` with what stands in front of `target`.
#define ALIAS(name, target) \
  [[gnu::alias("__wrap_" #target)]] decltype(__wrap_##target) __wrap_##name

// Returns what `call` gives for the variadic function's `arguments`, which follow `format`.
#define RETURN_WITH_ARGUMENTS(call) \
  va_list arguments;                \
  va_start(arguments, format);      \
  const int length = call;          \
  va_end(arguments);                \
  return length

namespace tickrec::ingame {

struct Process {
  // False while the dynamic loader runs the C++ runtime's constructors, and between calls.
  bool may_use_heap = false;
  bool is_playing = false;       // In any call that makes, steps or draws a world.
  bool is_constructing = false;  // These two are in constructors_input.hpp.
  bool takes_input = false;
  bool may_grow = false;  // Whether the world may, in this part of the call.
  bool may_change_world = false;
  bool has_refused_memory = false;  // In this call.
  uint64_t clock_readings = 0;      // In this call.
  char* rest_of_tokens = nullptr;   // Where strtok() goes on. Each call starts with none.
  void* own_state = nullptr;        // Of a game that owns its memory.
  uint64_t saved_bytes = 0;         // By the save that is running.
  // An engine's constructors have the first, which the other and a new world go on from.
  RandState constructors_rand{}, outside_rand{};
  uint64_t constructors_variables = 0;  // A digest of those that an engine's have set.
};
extern Process process;

inline bool owns_its_memory() { return tickrec_game_definition.save != nullptr; }
inline Heap heap() { return Heap(world_header().free_lists); }

inline bool is_in_world(const void* pointer) {
  const auto address = reinterpret_cast<uint64_t>(pointer);
  return address >= kWorldAddress && address < kWorldLimitAddress;
}

// Those of the game's globals.
void run_constructors();

// Adds at least that many zeros to the world's end. False if it cannot grow, or not that far.
bool grow_world(uint64_t bytes);
// Ends the call. `need` is such as "it asked for 100 bytes".
[[noreturn]] void fail_as_full(const char* need);
// Grows the world if it must. Null if that is not enough.
void* try_to_allocate_in_world(uint64_t size, uint64_t alignment);
// These end the call if the world is full, or the pointer was not allocated.
void* allocate_in_world(uint64_t size, uint64_t alignment);
void check_allocated(const void* payload);
void release_in_world(void* payload);

// Where localtime() and asctime() leave their results, which a world may keep.
TimeResults& time_results();

void meet_loader(uint64_t answer_request);
// The only way in which anything but its actions reaches a game.
int64_t ask_loader(Request request, const char* path, uint64_t number, void* data = nullptr,
                   uint64_t size = 0, const FileHandle* file = nullptr);
// Calls it as an import is called, so that it may handle libc's addresses and leave no trace.
// A job must have taken its turn.
void run_aside(void (*work)(int), int argument = 0);

// Puts a gate in the way of each import. Returns why it could not, or null.
const char* close_gates();
// Calls the resolvers of the game's functions that have a version for each kind of processor.
void resolve_functions_again();
void prepare_stand_ins();
// In a call, and so in the C locale. The world may keep what strerror() gives.
void fill_error_texts();
// libc's side of the game's open streams lasts for one call.
void attach_streams();
void detach_streams();
// What fflush(NULL) and exit() would do to them.
void flush_files();
// The doctor knows by this name that a build has this runtime's wraps.
extern "C" void tickrec_prepare_streams();

inline bool is_on_game_stack() {
  return (stack_address() - GAME_STACK_BOTTOM) >> GAME_SPAN_BITS == 0;
}
// Also true in a callback from an import. False on the game's other threads, and for the server.
inline bool is_in_call() {
  return is_on_game_stack() || IMPORT_STACK_TOP - stack_address() < IMPORT_STACK_BYTES ||
         is_in_job();
}
// A logger's thread may allocate while a step runs.
inline bool allocates_in_world() {
  return process.may_use_heap && lane().outside_depth == 0 && is_in_call();
}
// Any other thread is outside the world, whatever the step is doing.
inline bool is_worlds_thread() {
  return is_in_call() || (owns_its_memory() && is_engines_thread());
}
inline bool is_engines_constructor() { return process.is_constructing && is_in_call(); }
// Whether what libc answers now can reach the world.
inline bool must_be_reproducible() {
  if (!process.is_playing) return process.takes_input && is_in_call();
  return lane().outside_depth == 0 && is_worlds_thread();
}

// For a constructor of the library, which cannot fail. The first call then does, with this text.
extern const char* load_failure;
// Abandons the game's stack, and makes the loader throw. What starts with "the machine has no
// memory" is not held against the game.
[[noreturn, gnu::format(printf, 1, 2)]] void fail_call(const char* format, ...);
// The same, once the failure has its text.
[[noreturn]] void abandon_call();

}  // namespace tickrec::ingame
