#include "game/server/threads/wide_registers.hpp"

#include <array>
#include <cstdint>
#include <span>

#include "game/runtime/gates.h"
#include "tickrec/game.h"

extern "C" int tickrec_vector_bytes();  // In switches.S.
extern "C" bool tickrec_clears_uppers;  // In gates.S.

#define EACH_VECTOR(code) \
  ".irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15\n" code "\n.endr\n"

namespace tickrec::ingame {
namespace {

constexpr int kNarrowBytes = 16, kAvxBytes = 32, kAvx512Bytes = 64;

bool is_x87_empty() {
  constexpr uint16_t kClassBits = 0x4500, kEmpty = 0x4100;
  uint16_t status = 0;
  asm volatile("xor %%eax, %%eax; fxam; fnstsw %%ax; and %1, %%ax"
               : "=a"(status)
               : "i"(kClassBits));
  return status == kEmpty;
}

[[gnu::noinline]] void keeping_x87(void (*pause)()) {
  if (is_x87_empty()) return pause();
  std::array<uint64_t, 2> top{};
  asm volatile("fstpt %0" : "+m"(top));
  keeping_x87(pause);
  asm volatile("fldt %0" : : "m"(top));
}

// The low halves are the caller's to keep. Nothing here may call libc, which clears the rest.
[[gnu::noinline]] void keeping_vectors(int bytes, void (*pause)()) {
  std::array<char, size_t{16} * kAvx512Bytes> kept;
  if (bytes == kAvx512Bytes) {
    asm volatile(EACH_VECTOR("vmovups %%zmm\\n, 64 * \\n(%0)") "vzeroupper"
                 :
                 : "r"(&kept)
                 : "memory");
    keeping_x87(pause);
    asm volatile(EACH_VECTOR("vmovups 64 * \\n(%0), %%zmm\\n") : : "r"(&kept) : "memory");
  } else {
    asm volatile(EACH_VECTOR("vmovups %%ymm\\n, 32 * \\n(%0)") "vzeroupper"
                 :
                 : "r"(&kept)
                 : "memory");
    keeping_x87(pause);
    asm volatile(EACH_VECTOR("vmovups 32 * \\n(%0), %%ymm\\n") : : "r"(&kept) : "memory");
  }
}

}  // namespace

// How much of the widest vector register is in use. `state` is as xsave wrote it.
extern "C" int tickrec_vector_bytes_in(const uint64_t* state) {
  constexpr size_t kAvxStart = 576 / 8, kAvxEnd = 832 / 8;
  const auto any_in = [&](size_t begin, size_t end) {
    uint64_t bits = 0;
    for (const uint64_t word : std::span(state + begin, state + end)) bits |= word;
    return bits != 0;
  };
  if (any_in(kAvxEnd, VECTOR_BYTES / 8)) return kAvx512Bytes;
  return any_in(kAvxStart, kAvxEnd) ? kAvxBytes : kNarrowBytes;
}

// A cpuid would be recorded, and so tell of another machine. But xsave, asked for AVX alone, stores
// the mask of MXCSR only if there is AVX.
void start_clearing_uppers() {
  constexpr size_t kMaskOfMxcsr = 28 / 4, kAvxPart = 4;
  alignas(64) TICKREC_OUTSIDE static std::array<uint32_t, VECTOR_BYTES / 4> state;
  asm volatile("xsave %0" : "+m"(state) : "a"(kAvxPart), "d"(0));
  tickrec_clears_uppers = state[kMaskOfMxcsr] != 0;
}

void keeping_wide_registers(void (*pause)()) {
  const int bytes = tickrec_vector_bytes();
  bytes == kNarrowBytes ? keeping_x87(pause) : keeping_vectors(bytes, pause);
}

}  // namespace tickrec::ingame
