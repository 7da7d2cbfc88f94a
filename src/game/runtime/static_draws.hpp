// A restored engine that owns its memory builds its statics again. Their initialisers must get the
// random numbers and times that they had in the room, and take none of the step's.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tickrec::ingame {

// The initialiser of the static with this guard is about to run.
void note_static(const void* guard);
// The address of the guard of the innermost initialiser that is running, or 0.
size_t running_static();

// One draw. Outside such an initialiser it does nothing.
class StaticsDraw {
 public:
  // Each is counted apart, since 0.2.0 kept only the first kind.
  enum Kind : uint8_t { kRandom, kTime, kFromDevice };

  explicit StaticsDraw(Kind kind = kRandom);
  // Whether the room had drawn it before this step. It is then filled in.
  bool recall(void* result, size_t size) const;
  void keep(void* result, size_t size) const;

 private:
  size_t name_ = 0;
};

template <typename Draw>
auto drawn_once(const Draw& draw, StaticsDraw::Kind kind = StaticsDraw::kRandom) {
  const StaticsDraw statics(kind);
  decltype(draw()) result{};
  if (statics.recall(&result, sizeof result)) return result;
  result = draw();
  statics.keep(&result, sizeof result);
  return result;
}

}  // namespace tickrec::ingame
