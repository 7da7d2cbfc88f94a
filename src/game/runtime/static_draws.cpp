#include "game/runtime/static_draws.hpp"

#include <array>

#include "game/runtime/process.hpp"

namespace tickrec::ingame {
namespace {

struct Initialiser {
  const uint8_t* guard;
  std::array<uint32_t, 3> draws;  // The next of each kind.
};
std::array<Initialiser, 32> nested;  // The draws of any deeper ones count for the last.
size_t depth = 0;

// libstdc++ sets a guard's second byte for as long as its initialiser runs.
void forget_finished() {
  while (depth > 0 && nested[depth - 1].guard[1] == 0) --depth;
}

}  // namespace

void note_static(const void* guard) {
  if (!owns_its_memory() || !is_in_call()) return;
  forget_finished();
  if (depth < nested.size())
    nested[depth++] = {static_cast<const uint8_t*>(guard), {0, 1U << 31, 1U << 30}};
}

size_t running_static() {
  if (process.is_constructing) return kConstructorsAsker;
  for (size_t level = is_in_call() ? depth : 0; level-- > 0;) {
    if (nested[level].guard[1] != 0) return reinterpret_cast<size_t>(nested[level].guard);
  }
  return 0;
}

StaticsDraw::StaticsDraw(Kind kind) {
  if (!owns_its_memory() || !is_in_call() || !must_be_reproducible() || !process.may_change_world)
    return;
  take_turn();
  if (process.is_constructing) {
    static uint32_t draws = 0;
    name_ = kConstructorsAsker << 32 | draws++;
    return;
  }
  forget_finished();
  if (depth == 0) return;
  Initialiser& running = nested[depth - 1];
  name_ =
      (reinterpret_cast<uint64_t>(running.guard) - kLibraryAddress) << 32 | running.draws[kind]++;
}

bool StaticsDraw::recall(void* result, size_t size) const {
  return name_ != 0 && ask_loader(Request::kRecallDraw, kStaticsSubject, name_, result, size) > 0;
}

void StaticsDraw::keep(void* result, size_t size) const {
  if (name_ != 0) ask_loader(Request::kKeepDraw, kStaticsSubject, name_, result, size);
}

}  // namespace tickrec::ingame
