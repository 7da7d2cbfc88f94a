// The parts of libc that would put a game's state outside its world. The linker's --wrap option
// sends every use in the game, and in its static libraries, here.
#include <malloc.h>
#include <pthread.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstring>

#include "game/runtime/job_heaps.hpp"
#include "game/runtime/outside_memory.hpp"
#include "game/runtime/process.hpp"

extern "C" {
void* __real_malloc(size_t size);
void* __real_calloc(size_t count, size_t size);
void* __real_realloc(void* payload, size_t size);
void* __real_memalign(size_t alignment, size_t size);
size_t __real_malloc_usable_size(void* payload);
void __real_free(void* payload);
int __real_pthread_once(pthread_once_t* once, void (*routine)());
int __real___cxa_thread_atexit(void (*destroy)(void*), void* object, void* library);

// A server has threads and a re-run may not, and shared_ptr's two paths leave different stacks.
char __wrap___libc_single_threaded = 0;
}

namespace tickrec::ingame {
namespace {

size_t product(size_t count, size_t size) {
  size_t total = 0;
  return __builtin_mul_overflow(count, size, &total) ? SIZE_MAX : total;
}

// A size that no world could hold, such as a bad length in a packet, fails as it would in any
// program. Any other shortage ends the call, as the game could not have met it without tickrec.
void* allocate_for_game(size_t size, size_t alignment) {
  if (size < kWorldLimitAddress - world_header().heap_begin)
    return allocate_in_world(size, alignment);
  take_turn();
  process.has_refused_memory = true;
  errno = ENOMEM;
  return nullptr;
}

// Null unless this is an outside job, whose heap has room. Any more is libc's to give.
void* allocate_if_outside_job(size_t size, size_t alignment = Heap::kAlignment) {
  return is_in_outside_job() ? allocate_in_outside_job(size, alignment) : nullptr;
}

}  // namespace

void* allocate_in_world(uint64_t size, uint64_t alignment) {
  void* payload = is_in_job() ? allocate_in_job(size, alignment) : nullptr;
  if (payload == nullptr) payload = try_to_allocate_in_world(size, alignment);
  if (payload == nullptr) {
    char need[128];
    std::snprintf(need, sizeof need, "it asked for %lu bytes, with %lu of its heap's %lu free",
                  size, heap().free_bytes(), world_header().heap_end - world_header().heap_begin);
    fail_as_full(need);
  }
  return payload;
}

void check_allocated(const void* payload) {
  if (!Heap::is_allocated(payload)) {
    fail_call("it freed %p, which is not allocated or whose neighbour was overrun", payload);
  }
}

void release_in_world(void* payload) {
  check_allocated(payload);
  is_in_job() ? release_in_job(payload) : heap().release(payload);
}

extern "C" {

void* __wrap_malloc(size_t size) {
  if (void* const payload = allocate_if_outside_job(size)) return payload;
  return allocates_in_world() ? allocate_for_game(size, Heap::kAlignment) : __real_malloc(size);
}

void* __wrap_calloc(size_t count, size_t size) {
  if (void* const payload = allocate_if_outside_job(product(count, size))) return payload;
  return allocates_in_world() ? __wrap_malloc(product(count, size)) : __real_calloc(count, size);
}

void __wrap_free(void* payload) {
  if (is_outside_memory(payload)) return release_outside_memory(payload);
  is_in_world(payload) ? release_in_world(payload) : __real_free(payload);
}

void* __wrap_realloc(void* payload, size_t size) {
  if (payload == nullptr) return __wrap_malloc(size);
  if (is_outside_memory(payload)) {
    if (size <= Heap::usable_bytes(payload)) return payload;
    void* const moved = __wrap_malloc(size);
    if (moved == nullptr) return nullptr;
    std::memcpy(moved, payload, Heap::usable_bytes(payload));
    release_outside_memory(payload);
    return moved;
  }
  if (!is_in_world(payload)) return __real_realloc(payload, size);
  if (size == 0) {
    release_in_world(payload);
    return nullptr;
  }
  check_allocated(payload);
  if (is_in_job() ? resize_in_job(payload, size) : heap().resize(payload, size)) return payload;
  void* moved = allocate_for_game(size, Heap::kAlignment);
  if (moved == nullptr) return nullptr;
  std::memcpy(moved, payload, std::min(size, Heap::usable_bytes(payload)));
  release_in_world(payload);
  return moved;
}

void* __wrap_reallocarray(void* payload, size_t count, size_t size) {
  return __wrap_realloc(payload, product(count, size));
}

void* __wrap_memalign(size_t alignment, size_t size) {
  if (!std::has_single_bit(alignment)) return nullptr;
  if (void* const payload = allocate_if_outside_job(size, alignment)) return payload;
  return allocates_in_world() ? allocate_for_game(size, alignment)
                              : __real_memalign(alignment, size);
}

void* __wrap_aligned_alloc(size_t alignment, size_t size) {
  return __wrap_memalign(alignment, size);
}

int __wrap_posix_memalign(void** payload, size_t alignment, size_t size) {
  if (!std::has_single_bit(alignment)) return EINVAL;
  *payload = __wrap_memalign(alignment, size);
  return *payload == nullptr ? ENOMEM : 0;
}

size_t __wrap_malloc_usable_size(void* payload) {
  return is_in_world(payload) || is_outside_memory(payload) ? Heap::usable_bytes(payload)
                                                            : __real_malloc_usable_size(payload);
}

char* __wrap_strndup(const char* text, size_t most) {
  const size_t length = strnlen(text, most);
  void* copy = __wrap_calloc(length + 1, 1);
  return static_cast<char*>(copy == nullptr ? nullptr : std::memcpy(copy, text, length));
}

char* __wrap_strdup(const char* text) { return __wrap_strndup(text, std::strlen(text)); }

int __wrap_vasprintf(char** text, const char* format, va_list arguments) {
  va_list copy;
  va_copy(copy, arguments);
  const int length = std::vsnprintf(nullptr, 0, format, copy);
  va_end(copy);
  if (length < 0) return -1;
  *text = static_cast<char*>(__wrap_malloc(length + size_t{1}));
  return *text == nullptr ? -1 : std::vsnprintf(*text, length + size_t{1}, format, arguments);
}

int __wrap_asprintf(char** text, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int length = __wrap_vasprintf(text, format, arguments);
  va_end(arguments);
  return length;
}

int __wrap___vasprintf_chk(char** text, int /*checks*/, const char* format, va_list arguments) {
  return __wrap_vasprintf(text, format, arguments);
}

int __wrap___asprintf_chk(char** text, int /*checks*/, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(__wrap_vasprintf(text, format, arguments));
}

// libc's own keeps its place from step to step, which a restored process would not.
char* __wrap_strtok(char* text, const char* separators) {
  take_turn();
  if (text == nullptr && process.rest_of_tokens == nullptr) return nullptr;
  return strtok_r(text, separators, &process.rest_of_tokens);
}

// A world outlives any one process, so its globals are never destroyed.
int __wrap___cxa_atexit(void (*)(void*), void*, void*) { return 0; }

// Its thread_local variables outlive whichever of the server's threads ran a step.
int __wrap___cxa_thread_atexit(void (*destroy)(void*), void* object, void* library) {
  return is_in_call() ? 0 : __real___cxa_thread_atexit(destroy, object, library);
}

// libc would run the routine on its own stack, among its own traces.
int __wrap_pthread_once(pthread_once_t* once, void (*routine)()) {
  constexpr pthread_once_t kDone = 2;  // As glibc has it.
  if (!is_in_world(once) || !is_in_call()) return __real_pthread_once(once, routine);
  take_turn();
  if (*once != kDone) routine();
  *once = kDone;
  return 0;
}

}  // extern "C"
}  // namespace tickrec::ingame
