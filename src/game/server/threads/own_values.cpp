// What each thread has for itself: the values of pthread keys, and thread_local objects to destroy.
#include "game/server/threads/own_values.hpp"

#include <climits>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "game/runtime/thread_locals.hpp"
#include "game/server/threads/thread.hpp"

extern "C" int __runtime___cxa_thread_atexit(void (*destroy)(void*), void* object, void* library);
REAL(pthread_key_create);
REAL(pthread_key_delete);
REAL(pthread_getspecific);
REAL(pthread_setspecific);

namespace tickrec::ingame {

struct Destructor {
  void (*destroy)(void*);
  void* object;
  Destructor* earlier;
  const void* module;
};

struct KeyValue {
  void* value;
};

namespace {

// The world's keys are numbered from here, above all of libc's.
constexpr pthread_key_t kFirstKey = PTHREAD_KEYS_MAX;

struct Key {
  bool is_used;
  void (*destroy)(void*);
};
std::array<Key, PTHREAD_KEYS_MAX> keys;

bool exists(pthread_key_t key) {
  return key - kFirstKey < keys.size() && keys[key - kFirstKey].is_used;
}

void require_world(const char* call) {
  if (!is_in_call()) std::abort();  // A real thread has no call to fail.
  if (!allocates_in_world()) fail_call("it called %s for a key of the world from outside it", call);
  take_turn();
}

bool destroy_values_once(Thread& thread) {
  bool has_destroyed = false;
  for (uint32_t index = 0; index < thread.value_count; ++index) {
    void* const value = std::exchange(thread.values[index].value, nullptr);
    if (value == nullptr || keys[index].destroy == nullptr) continue;
    keys[index].destroy(value);
    has_destroyed = true;
  }
  return has_destroyed;
}

// Another thread may end while a destructor waits.
void destroy_locals_of(uint32_t number) {
  for (Thread* thread = thread_numbered(number);
       thread != nullptr && thread->destructors != nullptr; thread = thread_numbered(number)) {
    Destructor* const latest = std::exchange(thread->destructors, thread->destructors->earlier);
    latest->destroy(latest->object);
    release_in_world(latest);
  }
}

}  // namespace

void destroy_thread_locals() {
  destroy_locals_of(this_thread().number);
  Thread* const taker = thread_numbered(this_thread().signals.stands_for);
  if (taker == nullptr || taker->destructors == nullptr) return;
  halt(*taker);  // On Linux it would be in the handler.
  destroy_locals_of(taker->number);
}

bool has_thread_locals_to_destroy(const void* module) {
  for (const Thread* thread = first_thread(); thread != nullptr; thread = thread->following()) {
    for (const Destructor* one = thread->destructors; one != nullptr; one = one->earlier) {
      if (one->module == module) return true;
    }
  }
  return false;
}

void reset_all_thread_locals(uint64_t begin, uint64_t end) {
  for (const Thread* thread = first_thread(); thread != nullptr; thread = thread->following())
    reset_thread_locals(thread->thread_locals, begin, end);
  for (char* const set : thread_local_sets) reset_thread_locals(set, begin, end);
}

void destroy_own_values() {
  Thread& thread = this_thread();
  destroy_locals_of(thread.number);
  for (int round = 0; round < PTHREAD_DESTRUCTOR_ITERATIONS; ++round) {
    if (!destroy_values_once(thread)) break;
  }
  thread.value_count = 0;
  std::free(std::exchange(thread.values, nullptr));
}

extern "C" {

int __wrap___cxa_thread_atexit(void (*destroy)(void*), void* object, void* library) {
  if (!is_in_thread()) return __runtime___cxa_thread_atexit(destroy, object, library);
  auto* const added = make_in_world<Destructor>();
  *added = {destroy, object, this_thread().destructors, library};
  this_thread().destructors = added;
  return 0;
}

int __wrap_pthread_key_create(pthread_key_t* key, void (*destroy)(void*)) {
  if (!allocates_in_world()) return __real_pthread_key_create(key, destroy);
  take_turn();
  for (uint32_t index = 0; index < keys.size(); ++index) {
    if (std::exchange(keys[index].is_used, true)) continue;
    keys[index].destroy = destroy;
    *key = kFirstKey + index;
    return 0;
  }
  return EAGAIN;
}

int __wrap_pthread_key_delete(pthread_key_t key) {
  if (key < kFirstKey && !allocates_in_world()) return __real_pthread_key_delete(key);
  require_world("pthread_key_delete");
  if (!exists(key)) return EINVAL;
  keys[key - kFirstKey].is_used = false;
  keys[key - kFirstKey].destroy = nullptr;
  for (Thread* thread = first_thread(); thread != nullptr; thread = thread->following()) {
    if (key - kFirstKey < thread->value_count) thread->values[key - kFirstKey] = {};
  }
  return 0;
}

void* __wrap_pthread_getspecific(pthread_key_t key) {
  if (key < kFirstKey && !allocates_in_world()) return __real_pthread_getspecific(key);
  if (!is_in_call()) return nullptr;
  const Thread& thread = this_thread();
  return key - kFirstKey < thread.value_count ? thread.values[key - kFirstKey].value : nullptr;
}

int __wrap_pthread_setspecific(pthread_key_t key, const void* value) {
  if (key < kFirstKey && !allocates_in_world()) return __real_pthread_setspecific(key, value);
  require_world("pthread_setspecific");
  if (!exists(key)) return EINVAL;
  Thread& thread = this_thread();
  if (const uint32_t count = key - kFirstKey + 1; count > thread.value_count) {
    thread.values = static_cast<KeyValue*>(reallocarray(thread.values, count, sizeof(KeyValue)));
    while (thread.value_count < count) thread.values[thread.value_count++] = {};
  }
  thread.values[key - kFirstKey].value = const_cast<void*>(value);
  return 0;
}

}  // extern "C"
}  // namespace tickrec::ingame
