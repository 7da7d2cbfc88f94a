#pragma once

#include <map>

#include "state/compare/build_pair.hpp"

namespace tickrec::types {

// A function's `static const` is built when the function first runs. What differs in it then is a
// constant of the patch's. What comes to differ later is a mutable member, or state that it leads
// to.
class LateConstants {
 public:
  enum class Phase : uint8_t {
    kUnbuilt,    // In either world.
    kJustBuilt,  // In both, and not at the look before.
    kBuilt,
  };

  explicit LateConstants(BuildPair& builds);

  // After each step. True if any is kJustBuilt.
  bool look(const WorldView& original, const WorldView& patched);
  // Of the global at this address of the original's. Any other than these is kBuilt.
  Phase phase_of(uint64_t address) const;

 private:
  struct Constant {
    Both<uint64_t> guards;  // Zero for a build that needs none.
    Phase phase = Phase::kUnbuilt;
  };

  std::map<uint64_t, Constant> constants_;  // Those that are not yet kBuilt.
};

}  // namespace tickrec::types
