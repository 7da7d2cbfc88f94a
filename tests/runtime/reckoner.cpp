// A game that leans on the heap, the clocks, jobs and the processor's modes. Its config says how.
#include <unistd.h>
#include <xmmintrin.h>

#include <array>
#include <cfenv>
#include <cmath>
#include <ctime>
#include <tickrec/jobs.hpp>

#include "expect.hpp"

namespace reckoner {

// With -mcmodel=medium, each has a section of its own.
std::array<uint32_t, 30'000> visits;
std::array<uint32_t, 30'000> scores{1};
const std::array<uint32_t, 30'000> kPrices{1, 2, 3};

[[gnu::noipa]] int price() {
  static const int kPrice = usleep(200'000) + 3;  // Meanwhile the other jobs get here.
  return kPrice;
}

// What the functions that have returned left on the stack, as a struct's padding might take it.
[[gnu::noipa]] uint64_t traces() {
  const auto* const frame = static_cast<const volatile uint64_t*>(__builtin_frame_address(0));
  uint64_t sum = 0;
  for (int word = 1; word < 64; ++word) sum = sum * 31 + frame[-word];
  return sum;
}

struct World {
  World(uint64_t, std::string_view config) : habit(config) {
    if (habit != "modes") return;
    std::fesetround(FE_TOWARDZERO);
    _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
  }

  static size_t heap_bytes(std::string_view) { return 2 << 20; }

  void step(uint64_t number, tickrec::Actions) {
    EXPECT(++visits[7] == number && ++scores[0] == number + kPrices[number % 3] - number % 3);
    if (habit == "modes") check_modes();
    if (habit == "realloc") {
      for (int block = 0; block < 1000; ++block) shrink_to_nothing();
    }
    if (habit == "absurd") ask_for_too_much(number % 2 == 0 ? size_t{1} << 50 : UINT32_MAX);
    if (habit == "budget" && number % 50 == 0) think_for_50_ms();
    if (habit == "static" && number == 150) {
      tickrec::parallel_for(left.size(), [&](size_t job) {
        price();
        left[job] = traces();
      });
    }
    if (habit == "pointer") print_a_files_address();
    const clock_t now = std::clock();
    EXPECT(now >= std::exchange(last_clock, now));
  }

  static void check_modes() {
    volatile float some = 2.7F, tiny = 1e-30F;
    volatile long double precise = 2.7L;
    EXPECT(std::lrint(some) == 2 && std::lrint(precise) == 2 && tiny * 1e-10F == 0);
  }

  static void shrink_to_nothing() {
    void* volatile block = std::malloc(100);
    // NOLINTNEXTLINE(clang-analyzer-*)
    EXPECT(std::realloc(block, 0) == nullptr);
  }

  [[gnu::noipa]] static void ask_for_too_much(size_t size) {
    void* volatile const small = std::malloc(1);
    for (void* volatile const block :
         {std::malloc(size), std::calloc(size, 1), std::realloc(small, size),
          std::aligned_alloc(64, size), operator new(size, std::nothrow)}) {
      EXPECT(block == nullptr && errno == ENOMEM);
    }
    std::free(small);
    try {
      void* volatile const block = operator new(size);
      operator delete(block);
      tickrec_fail("it got the memory");
    } catch (const std::bad_alloc&) {
      return;
    }
  }

  void think_for_50_ms() {
    constexpr uint64_t kNeverEnding = 100'000'000;
    const clock_t end = std::clock() + CLOCKS_PER_SEC / 20;
    for (thoughts = 0; std::clock() < end; ++thoughts) EXPECT(thoughts < kNeverEnding);
  }

  void print_a_files_address() {
    FILE* const file = std::fopen("/dev/null", "w");
    std::snprintf(text.data(), text.size(), "%p", static_cast<void*>(file));
    std::fclose(file);
  }

  std::string habit;
  std::array<uint64_t, 16> left{};
  std::array<char, 32> text{};
  uint64_t thoughts = 0;
  clock_t last_clock = 0;
};

}  // namespace reckoner

TICKREC_GAME(reckoner::World, "reckoner", 30);
