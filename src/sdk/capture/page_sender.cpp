#include "sdk/capture/page_sender.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "sdk/capture/bytes_processed.hpp"

namespace tickrec::capture {
namespace {

// Against one scanner, this gets a sixth of a processor.
constexpr int kNiceness = 7;
constexpr Duration kRetry = std::chrono::milliseconds(2);
constexpr size_t kSlotsAlwaysKept = 256;
// A room with idle time needs a step or two, or a few dozen on a crowded core.
constexpr uint64_t kSecondsBeforeHelp = 2;
constexpr Duration kMostUsualHelp = std::chrono::microseconds(400);
// Help that every step gives leaves this much of its spare time, since a step's cost varies.
constexpr Duration kUsualMargin = std::chrono::microseconds(600);
// If that is not enough, one step in so many gives all its spare time.
constexpr uint64_t kStepsPerFullHelp = 16;
// And copies this much even on a slow machine: a quarter of each page of a step that is sure of its
// hash. That takes about 0.3 ms.
constexpr size_t kLeastBytesOfFullHelp = 3 * limits::kMiB;
// More than the tick thread can copy before one step.
constexpr size_t kSlotsPrepared = 2048;

// This races with the game on purpose, as a seqlock's reader does: the caller finds out afterwards
// whether a step has begun. tools/tsan-suppressions.txt names it.
void copy_live_page(char* to, const char* from, size_t size) {
  std::memcpy(to, from, size);
  std::atomic_thread_fence(std::memory_order_acquire);
}

}  // namespace

PageSender::PageSender(std::span<const char> world, CaptureFeed& capture_feed,
                       PageTransfer& transfer, std::span<char> space, Bell& filled,
                       uint32_t steps_per_second)
    : world_(world),
      capture_feed_(capture_feed),
      transfer_(transfer),
      space_(space),
      filled_(filled),
      steps_before_help_(kSecondsBeforeHelp * steps_per_second),
      suspect_(block_count(world.size() / kPageBytes)),
      check_(steps_per_second),
      errand_("tickrec-copy", [this] { work(); }, kNiceness, &transfer.asked) {}

void PageSender::fill_unasked() {
  transfer_.wants_every_page = true;
  transfer_.state = PageTransfer::State::kAsked;
  work();
}

void PageSender::work() {
  {
    const std::scoped_lock lock(mutex_);
    if (transfer_.state != PageTransfer::State::kAsked) return;
    if (fill({})) return free_spare_slots();
    if (steps_waited_ >= steps_before_help_) prepare_slots();
  }
  std::this_thread::sleep_for(kRetry);
  errand_.ask();
}

void PageSender::help(Duration spare) {
  const auto is_asked = [&] { return transfer_.state == PageTransfer::State::kAsked; };
  if (!is_asked() || ++steps_waited_ <= steps_before_help_) return;
  const bool is_full_help = is_overdue() && steps_waited_ % kStepsPerFullHelp == 0;
  if (!is_full_help) spare = std::min(spare - kUsualMargin, kMostUsualHelp);
  if (!is_full_help && spare <= Duration()) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && is_asked())
    fill({Deadline(spare), slots_touched_, is_full_help ? kLeastBytesOfFullHelp : 0});
}

bool PageSender::fill(Effort effort) {
  if (!std::exchange(is_filling_, true)) {
    std::fill_n(transfer_.pages.begin(), suspect_.size(), 0);
    transfer_.time_to_fill = {};
    slots_used_ = 0;
  }
  const Duration start = thread_cpu_time();
  const bool is_full = catch_up(effort);
  transfer_.time_to_fill += thread_cpu_time() - start;
  if (!is_full) return false;
  is_filling_ = false;
  steps_waited_ = 0;
  transfer_.state = PageTransfer::State::kFull;
  filled_.ring();
  return true;
}

bool PageSender::catch_up(Effort effort) {
  const Step step = capture_feed_.begun();
  const std::optional<StateHash> hash = capture_feed_.hash_of(step);
  if (!hash || capture_feed_.has_missed_write()) return false;
  world_ = {world_.data(), std::max(world_.size(), capture_feed_.pages() * kPageBytes)};
  suspect_.resize(block_count(world_.size() / kPageBytes));
  if (transfer_.wants_every_page.exchange(false)) {
    for (size_t block = 0; block < suspect_.size(); ++block) {
      suspect_[block].fill(first_pages(world_.size() / kPageBytes - block * kBlockPages));
    }
  }
  if (is_overdue()) check_.put_off(step);  // It would read each changed page again, and whole.
  check_.begin_if_due(step, world_.size() / kPageBytes);
  size_t bytes = 0;
  for (size_t count = 0; count < suspect_.size(); ++count) {
    capture_feed_.take_changed(next_block_, suspect_[next_block_]);
    const PageSet pages = in_any(suspect_[next_block_]);
    if (pages == 0 && !check_.has_unread(next_block_)) {
      next_block_ = (next_block_ + 1) % suspect_.size();
      continue;
    }
    if (bytes >= effort.least_bytes && effort.deadline.passed()) return false;
    if (slots_used_ + std::popcount(pages & ~transfer_.pages[next_block_]) > effort.most_slots)
      return false;
    bytes += copy_suspects(next_block_);
    check_.read(world_, next_block_, pages);
    // What was copied while a step ran may be of no step at all, so it stays suspect.
    if (capture_feed_.begun() != step) return false;
    suspect_[next_block_] = {};
    check_.confirm(next_block_);
    next_block_ = (next_block_ + 1) % suspect_.size();
  }
  if (capture_feed_.begun() != step) return false;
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

size_t PageSender::copy_suspects(size_t block) {
  QuarterSets& suspect = suspect_[block];
  const PageSet arriving = in_any(suspect) & ~transfer_.pages[block];
  for_each_page(block, arriving, [&](size_t page) { transfer_.slots[page] = slots_used_++; });
  transfer_.pages[block] |= arriving;
  PageSet whole = ~PageSet{0};
  for (PageSet& pages : suspect) whole &= pages |= arriving;

  size_t bytes = 0;
  const auto copy = [&](PageSet pages, size_t offset, size_t size) {
    for_each_page(block, pages, [&](size_t page) {
      copy_live_page(&space_[transfer_.slots[page] * kPageBytes + offset],
                     &world_[page * kPageBytes + offset], size);
      bytes += size;
    });
  };
  copy(whole, 0, kPageBytes);
  for (size_t quarter = 0; quarter < kPageQuarters; ++quarter)
    copy(suspect[quarter] & ~whole, quarter * kQuarterBytes, kQuarterBytes);
  bytes_processed += bytes;
  return bytes;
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
