#include "sdk/capture/page_sender.hpp"

#include <algorithm>
#include <utility>

namespace tickrec::capture {
namespace {

// Against one scanner, this gets a sixth of a processor.
constexpr int kNiceness = 7;
constexpr Duration kRetry = std::chrono::milliseconds(2);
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
// Packing takes 2 to 5 ms for each MiB, on a core of its own.
constexpr Duration kLendingTimePerBlock = std::chrono::microseconds(2500);
constexpr Duration kLongestPauseInLending = std::chrono::seconds(3);
constexpr size_t kBlocksLentAtOnce = 16;

}  // namespace

PageSender::PageSender(std::span<const char> world, CaptureFeed& capture_feed,
                       PageTransfer& transfer, std::span<char> space, Bell& filled,
                       uint32_t steps_per_second)
    : world_(world),
      capture_feed_(capture_feed),
      transfer_(transfer),
      filled_(filled),
      steps_before_help_(kSecondsBeforeHelp * steps_per_second),
      suspect_(block_count(world.size() / kPageBytes)),
      check_(steps_per_second),
      copy_(world.data(), transfer, space),
      errand_("tickrec-copy", [this] { work(); }, kNiceness, &transfer.asked) {}

void PageSender::fill_unasked(size_t most_copied_bytes) {
  const std::scoped_lock lock(mutex_);
  transfer_.is_lending = world_.size() > most_copied_bytes;
  copy_.grow(world_.size() / kPageBytes);
  for (size_t block = 0; block < suspect_.size(); ++block) {
    QuarterSets included{};
    capture_feed_.take_changed(block, included);
    transfer_.is_lending ? copy_.hash_in_place(block) : copy_whole_block(block);
  }
  copied_ = {capture_feed_.begun(), capture_feed_.hash_of(capture_feed_.begun()).value()};
  if (!hand_over()) transfer_.is_lending = false;
}

void PageSender::copy_whole_block(size_t block) {
  if (transfer_.blocks[block].kept != 0) return;
  QuarterSets all{};
  all.fill(first_pages(world_.size() / kPageBytes - block * kBlockPages));
  copy_.update(block, all);
  transfer_.is_lending ? copy_.keep_hash(block) : copy_.hash_changes(block);
}

void PageSender::finish_lending() {
  if (!transfer_.is_lending) return;
  const std::scoped_lock lock(mutex_);
  transfer_.has_every_page = !lend_blocks();
  for (size_t block = 0; block < suspect_.size(); ++block)
    transfer_.has_every_page ? copy_whole_block(block) : copy_.drop(block);
  transfer_.is_lending = false;
  transfer_.block_lent.ring();
  filled_.ring();
}

bool PageSender::lend_blocks() {
  const Clock::time_point end =
      Clock::now() + kLongestPauseInLending + kLendingTimePerBlock * std::ssize(suspect_);
  for (size_t first = 0, wanted = 0; wanted != PageTransfer::kNoMoreBlocks;
       wanted = transfer_.wanted_block) {
    for (size_t block = first; block < std::min(first + kBlocksLentAtOnce, suspect_.size());
         ++block) {
      if (block - wanted >= kBlocksLentAtOnce) copy_.drop(block);
    }
    first = wanted;
    for (size_t block = first; block < std::min(first + kBlocksLentAtOnce, suspect_.size());
         ++block)
      copy_whole_block(block);
    transfer_.block_lent.ring();
    const auto has_moved = [&] { return transfer_.wanted_block != wanted; };
    if (Clock::now() > end || !transfer_.block_wanted.wait_until(has_moved, kLongestPauseInLending))
      return false;
  }
  return true;
}

void PageSender::work() {
  {
    const std::scoped_lock lock(mutex_);
    if (transfer_.state != PageTransfer::State::kAsked) return;
    const Duration start = thread_cpu_time();
    if (!std::exchange(is_filling_, true)) {
      transfer_.time_to_fill = {};
      copy_.begin();
    }
    if (!copied_) catch_up({});
    transfer_.time_to_fill += thread_cpu_time() - start;
    if (copied_ && hand_over()) return;
    if (steps_waited_ >= steps_before_help_) copy_.prepare();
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
  if (lock && is_filling_ && !copied_)
    catch_up({Deadline(spare), is_full_help ? kLeastBytesOfFullHelp : 0, /*is_help=*/true});
}

void PageSender::suspect_every_page() {
  for (size_t block = 0; block < suspect_.size(); ++block)
    suspect_[block].fill(first_pages(world_.size() / kPageBytes - block * kBlockPages));
}

void PageSender::catch_up(Effort effort) {
  const Step step = capture_feed_.begun();
  const std::optional<StateHash> hash = capture_feed_.hash_of(step);
  if (!hash || capture_feed_.has_missed_write() || (has_mismatched_twice_ && mismatched_ == step))
    return;
  world_ = {world_.data(), std::max(world_.size(), capture_feed_.pages() * kPageBytes)};
  suspect_.resize(block_count(world_.size() / kPageBytes));
  copy_.grow(world_.size() / kPageBytes);
  if (transfer_.wants_every_page.exchange(false)) suspect_every_page();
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
    if (bytes >= effort.least_bytes && effort.deadline.passed()) return;
    if (effort.is_help && !copy_.is_prepared_for(next_block_, pages)) return;
    bytes += copy_.update(next_block_, suspect_[next_block_]);
    if (!effort.is_help) copy_.hash_changes(next_block_);
    check_.read(world_, next_block_, pages);
    // What was copied while a step ran may be of no step at all, so it stays suspect.
    if (capture_feed_.begun() != step) return;
    suspect_[next_block_] = {};
    check_.confirm(next_block_);
    next_block_ = (next_block_ + 1) % suspect_.size();
  }
  if (capture_feed_.begun() != step) return;
  if (!check_.finish(step, *hash)) return capture_feed_.post_missed_write();
  copied_ = {step, *hash};
}

bool PageSender::hand_over() {
  const auto [step, hash] = *std::exchange(copied_, std::nullopt);
  if (copy_.hash() != hash) {  // Rule 3.
    has_mismatched_twice_ = std::exchange(mismatched_, step) == step;
    suspect_every_page();
    return false;
  }
  copy_.free_spare_memory();
  transfer_.step = step;
  transfer_.hash = hash;
  transfer_.world_pages = world_.size() / kPageBytes;
  size_t pages_kept = 0;
  for (const PageTransfer::Block& block : std::span(transfer_.blocks).first(suspect_.size()))
    pages_kept += std::popcount(block.kept.load());
  transfer_.has_every_page = pages_kept == transfer_.world_pages || transfer_.is_lending;
  is_filling_ = false;
  steps_waited_ = 0;
  transfer_.state = PageTransfer::State::kFull;
  filled_.ring();
  return true;
}

}  // namespace tickrec::capture
