#include "sdk/capture/world_check.hpp"

#include <algorithm>
#include <numeric>

#include "sdk/capture/page_hash.hpp"

namespace tickrec::capture {
namespace {

// Every 10 s for up to 40 MB, and less often for more, so that checks take 0.03% of a core.
constexpr uint64_t kLeastSecondsBetween = 10;
constexpr uint64_t kPagesPerSecond = 1024;

// This races with the game on purpose, as copy_live_page() in page_sender.cpp does.
uint64_t hash_live_page(std::span<const char> world, size_t page) {
  const uint64_t hash = hash_page(&world[page * kPageBytes], page);
  std::atomic_thread_fence(std::memory_order_acquire);
  return hash;
}

}  // namespace

void WorldCheck::begin_if_due(Step step, size_t pages) {
  if (!last_) last_ = step;  // The first world was hashed whole.
  const uint64_t seconds = std::max(kLeastSecondsBetween, pages / kPagesPerSecond);
  if (is_under_way_ || step - *last_ < seconds * steps_per_second_) return;
  is_under_way_ = true;
  unread_.assign(block_count(pages), ~PageSet{0});
}

void WorldCheck::read(std::span<const char> world, size_t block, PageSet changed) {
  if (!is_under_way_) return;
  hashes_.resize(world.size() / kPageBytes);
  unread_.resize(block_count(hashes_.size()), ~PageSet{0});
  const PageSet all = first_pages(hashes_.size() - block * kBlockPages);
  for_each_page(block, (unread_[block] | changed) & all,
                [&](size_t page) { hashes_[page] = hash_live_page(world, page); });
}

void WorldCheck::confirm(size_t block) {
  if (is_under_way_) unread_[block] = 0;
}

bool WorldCheck::finish(Step step, StateHash hash) {
  if (!is_under_way_) return true;
  if (StateHash{std::reduce(hashes_.begin(), hashes_.end())} != hash) {
    std::ranges::fill(unread_, ~PageSet{0});
    return false;
  }
  put_off(step);
  return true;
}

void WorldCheck::put_off(Step step) {
  is_under_way_ = false;
  last_ = step;
}

}  // namespace tickrec::capture
