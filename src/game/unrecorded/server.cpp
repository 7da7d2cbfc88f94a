#include "tickrec/server.h"

#include <pthread.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

namespace {

// Of bytes from players, for any thread.
class Queue {
 public:
  void put(uint32_t player, const void* data, size_t size) {
    auto* const entry = static_cast<Entry*>(std::malloc(sizeof(Entry) + size));
    if (entry == nullptr) std::abort();
    *entry = {nullptr, player, size};
    std::memcpy(entry + 1, data, size);
    pthread_mutex_lock(&mutex_);
    (first_ != nullptr ? last_->next : first_) = entry;
    last_ = entry;
    pthread_mutex_unlock(&mutex_);
  }

  size_t take(uint32_t* player, void* data, size_t room) {
    pthread_mutex_lock(&mutex_);
    Entry* const entry = first_;
    if (entry != nullptr) first_ = entry->next;
    pthread_mutex_unlock(&mutex_);
    if (entry == nullptr) return 0;
    const size_t size = entry->size;
    if (player != nullptr) *player = entry->player;
    std::memcpy(data, entry + 1, std::min(room, size));
    std::free(entry);
    return size;
  }

 private:
  struct Entry {  // Its bytes follow.
    Entry* next;
    uint32_t player;
    size_t size;
  };

  pthread_mutex_t mutex_ = PTHREAD_MUTEX_INITIALIZER;
  Entry* first_ = nullptr;
  Entry* last_ = nullptr;
};

constinit Queue inputs, presses;

}  // namespace

extern "C" {

void tickrec_end_step() {}

void tickrec_mark(uint32_t player, const char* /*tester*/, const char* /*note*/) {
  presses.put(player, "", 1);
}

const char* tickrec_next_answer(uint32_t* player) {
  char unused = 0;
  if (presses.take(player, &unused, 1) == 0) return nullptr;
  return "Not saved: this server was not started by `tickrec record`.";
}

void tickrec_put_input(uint32_t player, const void* input, size_t size) {
  if (size > 0) inputs.put(player, input, size);
}

size_t tickrec_take_input(uint32_t* player, void* input, size_t room) {
  return inputs.take(player, input, room);
}

}  // extern "C"
