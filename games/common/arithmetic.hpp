#pragma once

#include <cstdint>

namespace games {

// Each operation needs the one before, so no processor or compiler can shorten the chain. It writes
// no memory, so it takes as long recorded as unrecorded.
inline uint64_t do_arithmetic(uint64_t value, uint64_t operations) {
  for (uint64_t i = 0; i < operations; ++i)
    value = (value ^ (value >> 29)) * 0x9e3779b97f4a7c15 + 1;
  return value;
}

// A game may export a variable of this type and name, outside its world. It then calls it, if it is
// not null, with true before its arithmetic and false after, and a Stopwatch times that apart.
using ArithmeticHook = void (*)(bool running);
constexpr const char* kArithmeticHookSymbol = "exported_stopwatch";

}  // namespace games
