#pragma once

#include <functional>

#include "state/compare/build_pair.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// Values that lie side by side in a world, and whose type both builds have.
struct FieldValues {
  // Of the field or global that holds them, such as "Enemy::hp" or "g_costs[]". It is the same in
  // the worlds of both builds.
  const std::string& key;
  const Match& match;  // Its original is of the world's own build.
  uint64_t address;
  uint64_t count;
  const Region* block = nullptr;  // If they are a list on the heap.

  uint64_t stride() const { return match.size(kOriginal); }
};

// Meets each number and each list in the worlds of two builds. Two worlds of one shape have theirs
// in the same order.
class FieldWalk {
 public:
  struct Visitor {
    std::function<void(const FieldValues&)> numbers;
    // An array that has one length in both builds, or values on the heap. It is met after its
    // parts.
    std::function<void(const FieldValues&)> list;
  };

  // Both must outlive it.
  FieldWalk(const Program& original, const Program& patched)
      : builds_(original, patched), reversed_(patched, original) {}

  BuildPair& builds() { return builds_; }
  // `side` is whose world it is.
  void walk(Side side, BytesView world, const Visitor& visitor);

 private:
  BuildPair builds_, reversed_;
};

}  // namespace tickrec::types
