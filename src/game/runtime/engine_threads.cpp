#include "game/runtime/engine_threads.hpp"

#include <array>
#include <atomic>
#include <cstdint>

namespace tickrec::ingame {
namespace {

// A thread whose work has ended still runs destructors, so its place is free only for another.
constexpr uint64_t kHasEnded = 1;

std::atomic<uint64_t> calling_thread;
std::array<std::atomic<uint64_t>, 4096> inside;  // The used places come first.
std::atomic<bool> has_too_many;                  // Then all threads count as inside.

// Gates ask, so this calls no import, and has no thread_local.
uint64_t this_thread() {
  uint64_t address = 0;
  asm volatile("mov %%fs:0, %0" : "=r"(address));
  return address;
}

std::atomic<uint64_t>* own_place() {
  for (std::atomic<uint64_t>& place : inside) {
    if (place == 0) break;
    if ((place & ~kHasEnded) == this_thread()) return &place;
  }
  return nullptr;
}

}  // namespace

void note_calling_thread() { calling_thread = this_thread(); }

void begin_engines_thread(bool is_inside) {
  // An earlier thread may have had its address.
  for (std::atomic<uint64_t>& place : inside) {
    uint64_t known = place;
    if (known == 0) break;
    if ((known & ~kHasEnded) == this_thread()) place.compare_exchange_strong(known, kHasEnded);
  }
  if (!is_inside) return;
  for (const bool takes_ended : {false, true}) {
    for (std::atomic<uint64_t>& place : inside) {
      uint64_t known = place;
      const bool is_free = known <= kHasEnded || (takes_ended && (known & kHasEnded) != 0);
      if (is_free && place.compare_exchange_strong(known, this_thread())) return;
    }
  }
  has_too_many = true;
}

void end_engines_thread() {
  if (std::atomic<uint64_t>* const place = own_place()) *place |= kHasEnded;
}

bool is_engines_thread() {
  return calling_thread == this_thread() || has_too_many || own_place() != nullptr;
}

}  // namespace tickrec::ingame
