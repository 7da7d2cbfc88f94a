#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <optional>

#include "base/limits.hpp"
#include "base/step_record.hpp"
#include "sdk/capture/page_hash.hpp"

namespace tickrec::capture {

// Pages are handled 64 at a time, so that a set of them is one word.
constexpr size_t kBlockPages = 64;
constexpr size_t kBlockBytes = kBlockPages * kPageBytes;
using PageSet = uint64_t;

constexpr size_t block_count(size_t pages) { return (pages + kBlockPages - 1) / kBlockPages; }
// The first `count` pages of a block, or all of them.
constexpr PageSet first_pages(size_t count) {
  return count >= kBlockPages ? ~PageSet{0} : (PageSet{1} << count) - 1;
}
// Those of a block's pages whose numbers in the world are from `first` up to `end`, which is past
// its start.
constexpr PageSet pages_between(size_t block, size_t first, size_t end) {
  const size_t start = block * kBlockPages;
  return first_pages(end - start) & ~first_pages(first > start ? first - start : 0);
}
// Calls `visit` with the number in the world of each of `pages`.
void for_each_page(size_t block, PageSet pages, auto&& visit) {
  for (; pages != 0; pages &= pages - 1) visit(block * kBlockPages + std::countr_zero(pages));
}

// For each quarter of a page, a set of a block's pages.
using QuarterSets = std::array<PageSet, kPageQuarters>;
constexpr PageSet in_any(const QuarterSets& sets) { return sets[0] | sets[1] | sets[2] | sets[3]; }

// What a Capture tells a Mirror, which may be in another process. Neither ever waits for the other.
// All zeroes is a valid start.
class CaptureFeed {
 public:
  // Comes before the step's first write to the world.
  void post_begun(Step step) { begun_ = step.number(); }
  Step begun() const { return Step(begun_); }

  // The world's size, which only grows. It is posted before the step's hash.
  void post_pages(size_t pages) { pages_ = pages; }
  size_t pages() const { return pages_; }

  // Each has a place of its own, so that a scanner that runs late cannot hide a newer hash.
  enum Poster { kTickThread, kScanner };
  void post_hash(Poster poster, Step step, StateHash hash) {
    posts_[poster].hash = static_cast<uint64_t>(hash);
    posts_[poster].sealed_step = (step.number() + 1) ^ static_cast<uint64_t>(hash);
  }
  // Known only until a later step's hash is posted.
  std::optional<StateHash> hash_of(Step step) const {
    for (const Post& post : posts_) {
      const uint64_t hash = post.hash;
      if ((post.sealed_step ^ hash) == step.number() + 1) return StateHash{hash};
    }
    return std::nullopt;
  }

  // A step's changed pages are all posted before its hash, by the quarters that it may have
  // written.
  void post_changed(size_t block, const QuarterSets& sets) {
    for (size_t quarter = 0; quarter < kPageQuarters; ++quarter) {
      if ((sets[quarter] & ~changed_[block][quarter]) != 0)
        changed_[block][quarter] |= sets[quarter];
    }
  }
  // Adds them to `sets`.
  void take_changed(size_t block, QuarterSets& sets) {
    for (size_t quarter = 0; quarter < kPageQuarters; ++quarter) {
      if (changed_[block][quarter] != 0) sets[quarter] |= changed_[block][quarter].exchange(0);
    }
  }

  // A check of the whole world has found a change that was never posted.
  void post_missed_write() { has_missed_write_ = true; }
  bool has_missed_write() const { return has_missed_write_; }
  void clear_missed_write() { has_missed_write_ = false; }

 private:
  // The step is stored XORed with its hash, so that halves of two posts name no real step.
  struct Post {
    std::atomic<uint64_t> hash;
    std::atomic<uint64_t> sealed_step;
  };

  std::atomic<uint64_t> begun_;
  std::atomic<size_t> pages_;
  std::atomic<bool> has_missed_write_;
  std::array<Post, 2> posts_;
  std::array<std::array<std::atomic<PageSet>, kPageQuarters>, limits::kWorldBytes / kBlockBytes>
      changed_;
};

}  // namespace tickrec::capture
