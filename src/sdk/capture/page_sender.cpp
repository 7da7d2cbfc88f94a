#include "sdk/capture/page_sender.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace tickrec::capture {
namespace {

// Against one scanner, this gets a sixth of a processor.
constexpr int kNiceness = 7;
constexpr Duration kRetry = std::chrono::milliseconds(2);
constexpr size_t kSlotsAlwaysKept = 256;
// A room with idle time needs a step or two, or a few dozen on a crowded core.
constexpr uint64_t kStepsBeforeHelp = 60;
// More than the tick thread can copy before one step.
constexpr size_t kSlotsPrepared = 2048;

// This races with the game on purpose, as a seqlock's reader does: the caller finds out afterwards
// whether a step has begun. tools/tsan-suppressions.txt names it.
void copy_live_page(char* to, const char* page) {
  std::memcpy(to, page, kPageBytes);
  std::atomic_thread_fence(std::memory_order_acquire);
}

}  // namespace

PageSender::PageSender(std::span<const char> world, CaptureFeed& capture_feed,
                       PageTransfer& transfer, std::span<char> space, Bell& filled)
    : world_(world),
      capture_feed_(capture_feed),
      transfer_(transfer),
      space_(space),
      filled_(filled),
      suspect_(block_count(world.size() / kPageBytes)),
      errand_("tickrec-transfer", [this] { work(); }, kNiceness, &transfer.asked) {}

void PageSender::fill_unasked() {
  transfer_.wants_every_page = true;
  transfer_.state = PageTransfer::State::kAsked;
  work();
}

void PageSender::work() {
  {
    const std::scoped_lock lock(mutex_);
    if (transfer_.state != PageTransfer::State::kAsked) return;
    if (fill({}, SIZE_MAX)) return free_spare_slots();
    if (steps_waited_ >= kStepsBeforeHelp) prepare_slots();
  }
  std::this_thread::sleep_for(kRetry);
  errand_.ask();
}

void PageSender::help(Duration spare) {
  const auto is_asked = [&] { return transfer_.state == PageTransfer::State::kAsked; };
  if (!is_asked() || ++steps_waited_ <= kStepsBeforeHelp || spare <= Duration()) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && is_asked()) fill(Deadline(spare), slots_touched_);
}

bool PageSender::fill(Deadline deadline, size_t most_slots) {
  if (!std::exchange(is_filling_, true)) {
    std::fill_n(transfer_.pages.begin(), suspect_.size(), 0);
    transfer_.time_to_fill = {};
    slots_used_ = 0;
  }
  const Duration start = thread_cpu_time();
  const bool is_full = catch_up(deadline, most_slots);
  transfer_.time_to_fill += thread_cpu_time() - start;
  if (!is_full) return false;
  is_filling_ = false;
  steps_waited_ = 0;
  transfer_.state = PageTransfer::State::kFull;
  filled_.ring();
  return true;
}

bool PageSender::catch_up(Deadline deadline, size_t most_slots) {
  const Step step = capture_feed_.begun();
  const std::optional<StateHash> hash = capture_feed_.hash_of(step);
  if (!hash || capture_feed_.has_missed_write()) return false;
  world_ = {world_.data(), std::max(world_.size(), capture_feed_.pages() * kPageBytes)};
  suspect_.resize(block_count(world_.size() / kPageBytes));
  if (transfer_.wants_every_page.exchange(false)) {
    for (size_t block = 0; block < suspect_.size(); ++block) {
      suspect_[block] = first_pages(world_.size() / kPageBytes - block * kBlockPages);
    }
  }
  check_.begin_if_due(step, world_.size() / kPageBytes);
  for (size_t count = 0; count < suspect_.size(); ++count) {
    PageSet& pages = suspect_[next_block_];
    pages |= capture_feed_.take_changed(next_block_);
    const bool has_work = pages != 0 || check_.has_unread(next_block_);
    if (has_work && deadline.passed()) return false;
    if (slots_used_ + std::popcount(pages & ~transfer_.pages[next_block_]) > most_slots)
      return false;
    copy(next_block_, pages);
    check_.read(world_, next_block_, pages);
    // What was copied while a step ran may be of no step at all, so it stays suspect.
    if (capture_feed_.begun() != step) return false;
    pages = 0;
    check_.confirm(next_block_);
    next_block_ = (next_block_ + 1) % suspect_.size();
  }
  if (!check_.finish(step, *hash)) {
    capture_feed_.post_missed_write();
    return false;
  }
  transfer_.step = step;
  transfer_.hash = *hash;
  transfer_.world_pages = world_.size() / kPageBytes;
  transfer_.has_every_page = slots_used_ == world_.size() / kPageBytes;
  return true;
}

void PageSender::copy(size_t block, PageSet pages) {
  for_each_page(block, pages & ~transfer_.pages[block],
                [&](size_t page) { transfer_.slots[page] = slots_used_++; });
  transfer_.pages[block] |= pages;
  for_each_page(block, pages, [&](size_t page) {
    copy_live_page(&space_[transfer_.slots[page] * kPageBytes], &world_[page * kPageBytes]);
  });
}

// So that the tick thread takes no page fault in them.
void PageSender::prepare_slots() {
  const size_t wanted = std::min(slots_used_ + kSlotsPrepared, world_.size() / kPageBytes);
  for (slots_touched_ = std::max(slots_touched_, slots_used_); slots_touched_ < wanted;)
    space_[slots_touched_++ * kPageBytes] = 0;
}

void PageSender::free_spare_slots() {
  const size_t kept = std::max(kSlotsAlwaysKept, 2 * slots_used_);
  if (slots_touched_ > kept) {
    madvise(&space_[kept * kPageBytes], (slots_touched_ - kept) * kPageBytes, MADV_REMOVE);
  }
  slots_touched_ = std::clamp(slots_touched_, slots_used_, kept);
}

}  // namespace tickrec::capture
