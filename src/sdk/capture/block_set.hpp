#pragma once

#include "sdk/capture/capture_feed.hpp"

namespace tickrec::capture {

// Some of a world's blocks, so that a step need not look at them all. One thread changes it, and
// others may read it meanwhile.
class BlockSet {
 public:
  void add(size_t block) { store(block, words_[block / 64] | bit_of(block)); }
  void remove(size_t block) { store(block, words_[block / 64] & ~bit_of(block)); }

  // The first from `block` on, or `end` if none is before that.
  size_t next(size_t block, size_t end) const {
    for (; block < end; block = (block | 63) + 1) {
      if (const uint64_t rest = words_[block / 64] >> block % 64; rest != 0)
        return std::min(block + std::countr_zero(rest), end);
    }
    return end;
  }
  // In order, for as long as `visit` returns true. It may remove the block that it is given.
  bool visit_while(size_t first, size_t end, auto&& visit) const {
    size_t block = next(first, end);
    while (block < end && visit(block)) block = next(block + 1, end);
    return block == end;
  }

 private:
  static uint64_t bit_of(size_t block) { return uint64_t{1} << block % 64; }
  void store(size_t block, uint64_t word) {
    words_[block / 64].store(word, std::memory_order_release);
  }

  std::array<std::atomic<uint64_t>, limits::kWorldBytes / kBlockBytes / 64> words_{};
};

}  // namespace tickrec::capture
