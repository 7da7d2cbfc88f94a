// A code change whose first differing step is known, to test what a patched re-run reports.
//
// A game calls planted::apply() at the end of each step, and is built a second time with
// -DPLANTED_PATCH. That library behaves like the first until its Patch is overwritten in the file,
// which makes a new build for any step without a compiler.
#pragma once

#include <cstdint>

namespace tickrec::planted {

enum class Change : uint64_t {
  kNothing = 0,
  kHiddenBit = 1,    // Flips a bit of hidden state in `step`.
  kFleetingBit = 2,  // Flips a bit that is never read in `step`, and back in the next.
};

struct Patch {
  char marker[24] = "tickrec: planted patch";  // By which it is found in the library's file.
  Change change = Change::kNothing;
  uint64_t step = 0;
};

#ifdef PLANTED_PATCH
inline constexpr Patch kInFile;
// Read through volatile, or the compiler would use the values above.
inline Change change() { return static_cast<const volatile Patch&>(kInFile).change; }
inline uint64_t step() { return static_cast<const volatile Patch&>(kInFile).step; }
#else
constexpr Change change() { return Change::kNothing; }
constexpr uint64_t step() { return 0; }
#endif

template <typename Hidden, typename NeverRead>
void apply(uint64_t now, Hidden& hidden, NeverRead& never_read) {
  if (change() == Change::kHiddenBit && now == step()) hidden ^= 1;
  if (change() == Change::kFleetingBit && (now == step() || now == step() + 1)) never_read ^= 1;
}

}  // namespace tickrec::planted
