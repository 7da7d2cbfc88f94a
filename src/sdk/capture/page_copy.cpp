#include "sdk/capture/page_copy.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "sdk/capture/bytes_processed.hpp"
#include "sdk/capture/changed_lines.hpp"

namespace tickrec::capture {
namespace {

using Run = PageTransfer::Run;

constexpr size_t kMostRunBytes = sizeof(Run) + kBlockPages * kMostLineBytesOfPage;
constexpr size_t kLineBytesAlwaysKept = 512 * limits::kKiB;
constexpr size_t kBytesPrepared = 8 * limits::kMiB;

alignas(kPageBytes) constexpr std::array<char, kPageBytes> kZeroes{};

// These two race with the game on purpose, as update_page() does.
bool is_blank_live_page(const char* page) { return is_zeroes({page, kPageBytes}); }

void copy_live_page(char* to, const char* page) {
  std::memcpy(to, page, kPageBytes);
  std::atomic_thread_fence(std::memory_order_acquire);
}

size_t whole_pages(size_t bytes) { return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes; }

Quarters quarters_of(const QuarterSets& sets, size_t page) {
  unsigned quarters = 0;
  for (size_t quarter = 0; quarter < kPageQuarters; ++quarter)
    quarters |= (sets[quarter] >> page % kBlockPages & 1) << quarter;
  return static_cast<Quarters>(quarters);
}

}  // namespace

void PageCopy::grow(size_t pages) {
  blocks_.grow(block_count(pages));
  hashes_.grow(pages);
}

// Slots are given out in order, so that pages which are copied together lie together.
void PageCopy::begin() {
  line_bytes_used_ = 0;
  transfer_.lacks_lines = false;
  const size_t before = free_slots_.size();
  for (size_t block = 0; block < blocks_.size(); ++block) {
    const PageSet let_go = blocks_[block].with_slots & ~transfer_.blocks[block].kept;
    for_each_page(block, let_go,
                  [&](size_t page) { free_slots_.push_back(transfer_.slots[page]); });
    if (let_go != 0) blocks_[block].with_slots &= ~let_go;
  }
  if (free_slots_.size() != before) std::ranges::sort(free_slots_, std::greater());
}

uint32_t PageCopy::unused_slot() {
  if (free_slots_.empty()) return slots_made_++;
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  return slot;
}

char* PageCopy::add_slot(size_t page) {
  if (prepared_slots_.empty()) prepared_slots_.push_back(unused_slot());
  TICKREC_ASSERT(prepared_slots_.back() < kMostPages);
  transfer_.slots[page] = prepared_slots_.back();
  prepared_slots_.pop_back();
  blocks_[page / kBlockPages].with_slots |= PageSet{1} << page % kBlockPages;
  return PageTransfer::slot_in(space_, transfer_.slots[page]);
}

size_t PageCopy::update(size_t block, QuarterSets& quarters) {
  PageTransfer::Block& shared = transfer_.blocks[block];
  const PageSet pages = in_any(quarters);
  const PageSet arriving = pages & ~shared.kept;
  size_t bytes = 0;
  for (PageSet& set : quarters) bytes += std::popcount(set |= arriving) * kQuarterBytes;
  bytes_processed += bytes;

  ++shared.version;
  for_each_page(block, arriving, [&](size_t page) {
    const char* const live = &world_[page * kPageBytes];
    transfer_.slots[page] = PageTransfer::kNoSlot;
    if (!is_blank_live_page(live)) copy_live_page(add_slot(page), live);
  });
  char* const start = &space_[line_bytes_used_ + sizeof(Run)];
  char* out = start;
  PageSet changed = 0;
  for_each_page(block, pages & ~arriving, [&](size_t page) {
    if (transfer_.slots[page] == PageTransfer::kNoSlot) std::memset(add_slot(page), 0, kPageBytes);
    char* const end = update_page(page, quarters_of(quarters, page), &world_[page * kPageBytes],
                                  PageTransfer::slot_in(space_, transfer_.slots[page]), out);
    changed |= PageSet{std::exchange(out, end) != end} << page % kBlockPages;
  });
  shared.kept |= arriving;
  shared.changed |= changed;
  blocks_[block].unhashed |= arriving | changed;
  if (const size_t end = out - space_.data(); end + kMostRunBytes > PageTransfer::kLineSpaceBytes) {
    transfer_.lacks_lines = true;
  } else if (changed != 0) {
    std::memcpy(start - sizeof(Run), &shared.lines, sizeof(Run));
    shared.lines = {static_cast<uint32_t>(start - space_.data()),
                    static_cast<uint32_t>(out - start)};
    line_bytes_used_ = end;
  }
  ++shared.version;
  return bytes;
}

StateHash PageCopy::hash() {
  uint64_t sum = 0;
  for (size_t block = 0; block < blocks_.size(); ++block) {
    hash_changes(block);
    sum += transfer_.blocks[block].hash;
  }
  return StateHash{sum};
}

void PageCopy::hash_changes(size_t block) {
  if (blocks_[block].unhashed == 0) return;
  for_each_page(block, std::exchange(blocks_[block].unhashed, 0), [&](size_t page) {
    const uint32_t slot = transfer_.slots[page];
    const uint64_t hash = hash_page(
        slot == PageTransfer::kNoSlot ? kZeroes.data() : PageTransfer::slot_in(space_, slot), page);
    transfer_.blocks[block].hash += hash - std::exchange(hashes_[page], hash);
  });
}

void PageCopy::hash_in_place(size_t block) {
  for_each_page(block, first_pages(hashes_.size() - block * kBlockPages), [&](size_t page) {
    const uint64_t hash = hash_page(&world_[page * kPageBytes], page);
    transfer_.blocks[block].hash += hash - std::exchange(hashes_[page], hash);
  });
}

void PageCopy::drop(size_t block) {
  PageTransfer::Block& shared = transfer_.blocks[block];
  ++shared.version;
  shared.kept = 0;
  ++shared.version;
  for_each_page(block, std::exchange(blocks_[block].with_slots, 0),
                [&](size_t page) { prepared_slots_.push_back(transfer_.slots[page]); });
}

bool PageCopy::is_prepared_for(size_t block, PageSet pages) const {
  return std::cmp_less_equal(std::popcount(pages & ~blocks_[block].with_slots),
                             prepared_slots_.size()) &&
         line_bytes_used_ + kMostRunBytes <= line_bytes_touched_;
}

void PageCopy::prepare() {
  while (prepared_slots_.size() < kBytesPrepared / kPageBytes &&
         (slots_made_ < hashes_.size() || !free_slots_.empty())) {
    prepared_slots_.insert(prepared_slots_.begin(), unused_slot());
    *PageTransfer::slot_in(space_, prepared_slots_.front()) = 0;
  }
  const size_t wanted = std::min(line_bytes_used_ + kBytesPrepared, PageTransfer::kLineSpaceBytes);
  line_bytes_touched_ = std::max(line_bytes_touched_, whole_pages(line_bytes_used_));
  for (; line_bytes_touched_ < wanted; line_bytes_touched_ += kPageBytes)
    space_[line_bytes_touched_] = 0;
}

void PageCopy::free_spare_memory() {
  const size_t used = whole_pages(line_bytes_used_);
  const size_t kept = std::max(kLineBytesAlwaysKept, 2 * used);
  if (line_bytes_touched_ > kept) madvise(&space_[kept], line_bytes_touched_ - kept, MADV_REMOVE);
  line_bytes_touched_ = std::clamp(line_bytes_touched_, used, kept);
}

}  // namespace tickrec::capture
