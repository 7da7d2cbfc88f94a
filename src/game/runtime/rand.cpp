// rand(), random() and drand48(), with their state in the world. They give glibc's numbers. Each is
// weak, so that a game's own function of that name wins.
#include <cstdlib>
#include <cstring>
#include <utility>

#include "game/runtime/process.hpp"
#include "game/runtime/static_draws.hpp"

// A global like the game's own, so that a patch which draws one number more is seen to differ.
IN_WORLD(rand) tickrec::ingame::RandState libc_rand;

namespace tickrec::ingame {
namespace {

constexpr uint32_t kWords = RandState::kWords;
constexpr uint32_t kLag = 3;
constexpr uint32_t kNumbersThrownAway = 10 * kWords;

RandState& state() {
  take_turn();
  if (is_engines_constructor() && lane().outside_depth == 0) return process.constructors_rand;
  if (!must_be_reproducible() || !process.may_change_world) return process.outside_rand;
  return owns_its_memory() ? world_header().rand : libc_rand;
}

// Each word is the sum of those 31 and 3 before it.
int next_number(RandState& rand) {
  const uint32_t oldest = std::exchange(rand.next, (rand.next + 1) % kWords);
  return static_cast<int>((rand.words[(oldest + kLag) % kWords] += rand.words[oldest]) >> 1);
}

// The first words come from Park and Miller's generator.
void seed(RandState& rand, unsigned number) {
  constexpr int64_t kFactor = 16807, kModulus = 2147483647;
  int64_t word = number == 0 ? 1 : static_cast<int32_t>(number);
  for (uint32_t& each : rand.words) {
    each = static_cast<uint32_t>(word);
    word = (kFactor * word % kModulus + kModulus) % kModulus;
  }
  rand.next = 0;
  rand.is_seeded = true;
  for (uint32_t count = 0; count < kNumbersThrownAway; ++count) next_number(rand);
}

}  // namespace

extern "C" {

static void seed_once(unsigned number) {
  drawn_once([&] { return seed(state(), number), true; });
}
[[gnu::weak]] void srandom(unsigned number) noexcept { seed_once(number); }
[[gnu::weak]] void srand(unsigned number) noexcept { seed_once(number); }

static int draw() {
  return drawn_once([] {
    RandState& rand = state();
    if (!rand.is_seeded) seed(rand, 1);
    return next_number(rand);
  });
}
[[gnu::weak]] long random() noexcept { return draw(); }
[[gnu::weak]] int rand() noexcept { return draw(); }

[[gnu::weak]] void srand48(long number) noexcept {
  constexpr uint16_t kLowest = 0x330e;  // As POSIX has it.
  const uint16_t parts[] = {kLowest, static_cast<uint16_t>(number),
                            static_cast<uint16_t>(number >> 16)};
  drawn_once([&] { return std::memcpy(state().rand48, parts, sizeof parts), true; });
}
[[gnu::weak]] double drand48() noexcept {
  return drawn_once([] { return erand48(state().rand48); });
}
[[gnu::weak]] long lrand48() noexcept {
  return drawn_once([] { return nrand48(state().rand48); });
}
[[gnu::weak]] long mrand48() noexcept {
  return drawn_once([] { return jrand48(state().rand48); });
}

}  // extern "C"
}  // namespace tickrec::ingame
