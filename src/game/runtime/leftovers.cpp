#include "game/runtime/leftovers.hpp"

#include <dlfcn.h>
#include <pthread.h>
#include <threads.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "game/runtime/constructors_output.hpp"
#include "game/runtime/process.hpp"

extern "C" {
[[gnu::visibility("default")]] tickrec::ingame::Leftovers exported_tickrec_leftovers;

decltype(pthread_create) __real_pthread_create;
decltype(pthread_join) __real_pthread_join;
decltype(thrd_create) __real_thrd_create;
decltype(thrd_join) __real_thrd_join;
decltype(dlopen) __real_dlopen;
decltype(fopencookie) __real_fopencookie;
}

namespace tickrec::ingame {
namespace {

// An engine that owns its memory starts its threads again as it loads.
int count_threads(int failure, int more) {
  if (failure == 0 && must_be_reproducible() && !owns_its_memory())
    exported_tickrec_leftovers.threads += more;
  return failure;
}

template <typename Result>
struct EnginesThread {
  Result (*work)(void*);
  void* argument;
  bool is_inside;

  static Result run(void* start) {
    const EnginesThread thread = *static_cast<EnginesThread*>(start);
    begin_engines_thread(thread.is_inside);
    std::free(start);
    const Result result = thread.work(thread.argument);
    end_engines_thread();
    return result;
  }
};

// `create` takes the work and its argument, and gives 0 or a failure.
template <typename Result>
int start_thread(Result (*work)(void*), void* argument, int no_memory, const auto& create) {
  if (!owns_its_memory()) return count_threads(create(work, argument), 1);
  auto* const start =
      static_cast<EnginesThread<Result>*>(std::malloc(sizeof(EnginesThread<Result>)));
  if (start == nullptr) return no_memory;
  *start = {work, argument, is_worlds_thread() && lane().outside_depth == 0};
  const int failure = create(EnginesThread<Result>::run, start);
  if (failure != 0) std::free(start);
  return failure;
}

// As scanf() does for %ms, outside the world. It calls no import, since a gate is halfway through
// one.
bool allocates(const char* format) {
  while (*format != '\0') {
    if (*format++ != '%') continue;
    while ((*format >= '0' && *format <= '9') || *format == '$') ++format;
    if (*format == 'm') return true;
    if (*format == '%') ++format;
  }
  return false;
}

// One that finds no place is never counted as closed.
std::array<const void*, FileHandle::kCount> open_streams;

}  // namespace

void note_closed_stream(const void* stream) {
  if (owns_its_memory()) note_closed_in_process(static_cast<const FILE*>(stream)->_fileno);
  if (!is_in_call() || exported_tickrec_leftovers.streams == 0) return;
  take_turn();
  auto* const place = std::ranges::find(open_streams, stream);
  if (place == open_streams.end()) return;
  *place = nullptr;
  --exported_tickrec_leftovers.streams;
}

extern "C" {

extern Import tickrec_imports[];

// A gate calls it, with the stack aligned in either way.
[[gnu::force_align_arg_pointer]] void tickrec_note_import(const Import* import,
                                                          const char* second_argument) {
  if (!must_be_reproducible() || !process.may_change_world) return;
  if ((import->traits & SCANS) != 0 && !allocates(second_argument)) return;
  uint64_t none = 0;
  exported_tickrec_leftovers.watched_import.compare_exchange_strong(none, import - tickrec_imports);
}

int __wrap_pthread_create(pthread_t* thread, const pthread_attr_t* options, void* (*work)(void*),
                          void* argument) {
  return start_thread(work, argument, EAGAIN, [&](auto* run, void* start) {
    return __real_pthread_create(thread, options, run, start);
  });
}

int __wrap_pthread_join(pthread_t thread, void** result) {
  return count_threads(__real_pthread_join(thread, result), -1);
}

int __wrap_thrd_create(thrd_t* thread, thrd_start_t work, void* argument) {
  return start_thread(work, argument, thrd_nomem, [&](auto* run, void* start) {
    return __real_thrd_create(thread, run, start);
  });
}

int __wrap_thrd_join(thrd_t thread, int* result) {
  return count_threads(__real_thrd_join(thread, result), -1);
}

FILE* __wrap_fopencookie(void* cookie, const char* mode, cookie_io_functions_t functions) {
  FILE* const stream = __real_fopencookie(cookie, mode, functions);
  if (stream == nullptr || !allocates_in_world()) return stream;
  ++exported_tickrec_leftovers.streams;
  if (auto* const place = std::ranges::find(open_streams, nullptr); place != open_streams.end())
    *place = stream;
  return stream;
}

void* __wrap_dlopen(const char* path, int flags) {
  void* const library = __real_dlopen(path, flags);
  if (library != nullptr && must_be_reproducible()) ++exported_tickrec_leftovers.libraries;
  return library;
}

}  // extern "C"
}  // namespace tickrec::ingame
