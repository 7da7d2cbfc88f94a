#include "sdk/capture/mirror.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "sdk/capture/changed_lines.hpp"

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

// The room changes a block in microseconds, unless its thread is preempted there, or stopped.
constexpr Duration kPatienceForBlock = 5s;
// It may be copying all of it.
constexpr Duration kPatienceForWorld = 60s;
constexpr Duration kRetry = 200us;

// Gives the memory of slots back, with one call for those that are in a row.
void free_slots(std::span<char> space, std::vector<uint32_t> slots) {
  std::ranges::sort(slots);
  for (size_t first = 0, end = 1; first < slots.size(); first = end++) {
    while (end < slots.size() && slots[end] == slots[end - 1] + 1) ++end;
    madvise(PageTransfer::slot_in(space, slots[first]), (end - first) * kPageBytes, MADV_REMOVE);
  }
}

}  // namespace

Mirror::Mirror(PageTransfer& transfer, std::span<char> space, Limits limits)
    : transfer_(transfer), space_(space), limits_(limits) {
  if (transfer_.state == PageTransfer::State::kFull && transfer_.has_every_page) return;
  // An earlier mirror may have left it full, of changes to a world that this one lacks.
  if (transfer_.state == PageTransfer::State::kFull && !transfer_.has_every_page) {
    take_transfer();
    transfer_.state = PageTransfer::State::kEmpty;
  }
  transfer_.wants_every_page = true;
}

std::optional<Step> Mirror::catch_up() {
  if (transfer_.state == PageTransfer::State::kFull) {
    if (!std::exchange(has_taken_transfer_, true)) {
      if (take_transfer()) return checkpoints_.back().step;
      transfer_.wants_every_page = true;
    }
    if (transfer_.is_lending) return std::nullopt;
    if (std::exchange(has_borrowed_world_, false) && !transfer_.has_every_page)
      std::ranges::fill(kept_, 0);
    let_go_of_stored_pages();
    has_taken_transfer_ = false;
    transfer_.state = PageTransfer::State::kEmpty;
  }
  auto empty = PageTransfer::State::kEmpty;
  transfer_.state.compare_exchange_strong(empty, PageTransfer::State::kAsked);
  transfer_.asked.ring();
  return std::nullopt;
}

void Mirror::for_each_run(PageTransfer::Run run, const auto& visit) const {
  for (; run.bytes > 0; std::memcpy(&run, &space_[run.offset - sizeof run], sizeof run))
    visit(BytesView(&space_[run.offset], run.bytes));
}

bool Mirror::take_transfer() {
  has_borrowed_world_ = transfer_.is_lending;
  const bool is_whole = !checkpoints_.empty() || transfer_.has_every_page;
  const size_t pages = transfer_.world_pages;
  TICKREC_ASSERT(pages >= changed_at_.size() && pages <= kMostPages);
  kept_.resize(block_count(pages));
  changed_at_.resize(pages);
  for (; transfer_.lacks_lines && !checkpoints_.empty(); ++dropped_) drop_oldest();
  std::vector<uint64_t> block_hashes(kept_.size());
  for (size_t block = 0; block < kept_.size(); ++block) {
    has_borrowed_world_ ? take_lent_block(block) : take_block(block);
    block_hashes[block] = transfer_.blocks[block].hash;
  }
  if (!is_whole) return false;

  const Step step = transfer_.step;
  if (!checkpoints_.empty() && checkpoints_.back().step == step) {
    take_same_step();
  } else {
    checkpoints_.push_back({step, pages, std::move(block_hashes), {}});
  }
  while (checkpoints_.size() > 1 && step - checkpoints_[1].step >= limits_.steps) drop_oldest();
  return true;
}

// A paused room has given it again. Any pages that arrived with it are those of the same world.
void Mirror::take_same_step() {
  for (const Undo& undo : std::exchange(checkpoints_.back().undo, {})) {
    undo_bytes_ -= undo.lines.size();
    if (checkpoints_.size() == 1) continue;
    std::vector<Undo>& earlier = checkpoints_.end()[-2].undo;
    auto same = std::ranges::lower_bound(earlier, undo.block, {}, &Undo::block);
    if (same == earlier.end() || same->block != undo.block)
      same = earlier.insert(same, {undo.block});
    same->arrived |= undo.arrived;
  }
}

// All its pages can be borrowed, whichever of them the room keeps just now.
void Mirror::take_lent_block(size_t block) {
  kept_[block] = first_pages(changed_at_.size() - block * kBlockPages);
  for_each_page(block, kept_[block], [&](size_t page) { changed_at_[page] = transfer_.step; });
}

void Mirror::take_block(size_t block) {
  PageTransfer::Block& shared = transfer_.blocks[block];
  const PageSet kept = shared.kept;
  const PageSet arrived = kept & ~std::exchange(kept_[block], kept);
  if ((arrived | shared.changed) == 0) return;
  // In this order, since the next mirror looks for lines only where pages have changed.
  const PageTransfer::Run run = std::exchange(shared.lines, {});
  std::atomic_signal_fence(std::memory_order_seq_cst);
  Undo undo{block, arrived, std::exchange(shared.changed, 0)};
  for_each_page(block, arrived | undo.changed,
                [&](size_t page) { changed_at_[page] = transfer_.step; });
  if (checkpoints_.empty()) return;

  for_each_run(run, [&](BytesView lines) { undo.lines.append(lines); });
  undo.lines.shrink_to_fit();
  undo_bytes_ += undo.lines.size();
  changed_bytes_ += undo.lines.size() + std::popcount(arrived) * kQuarterBytes;
  checkpoints_.back().undo.push_back(std::move(undo));
  const uint64_t world_bytes = changed_at_.size() * kPageBytes;
  const uint64_t most =
      std::min(limits_.undo_bytes + limits_.undo_worlds * world_bytes, limits_.most_undo_bytes);
  for (; undo_bytes_ > most; ++dropped_) drop_oldest();
}

void Mirror::let_go_of_stored_pages() {
  std::optional<Step> base;
  while (!bases_.empty() && !checkpoints_.empty() && bases_.front() <= checkpoints_.front().step) {
    base = bases_.front();
    bases_.pop_front();
  }
  if (!base) return;
  transfer_.has_every_page = false;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::vector<uint32_t> slots;
  for (size_t block = 0; block < kept_.size(); ++block) {
    for_each_page(block, kept_[block], [&](size_t page) {
      if (changed_at_[page] > *base) return;
      kept_[block] &= ~(PageSet{1} << page % kBlockPages);
      if (transfer_.slots[page] != PageTransfer::kNoSlot) slots.push_back(transfer_.slots[page]);
    });
    transfer_.blocks[block].kept = kept_[block];
  }
  free_slots(space_, std::move(slots));
}

bool Mirror::borrow(size_t block) const {
  size_t wanted = transfer_.wanted_block;
  if (wanted != PageTransfer::kNoMoreBlocks)
    transfer_.wanted_block.compare_exchange_strong(wanted, block);
  transfer_.block_wanted.ring();
  return transfer_.block_lent.wait_until(
      [&] { return transfer_.blocks[block].kept != 0 || !transfer_.is_lending; },
      kPatienceForWorld);
}

void Mirror::give_back_world() {
  transfer_.wanted_block = PageTransfer::kNoMoreBlocks;
  transfer_.block_wanted.ring();
}

// This races with the room on purpose, and tools/tsan-suppressions.txt names it. Any slot's number
// is within the space, and the caller uses nothing of the result if the block's version has moved.
PageTransfer::Run Mirror::copy_live_block(size_t block, PageSet pages, std::span<char> out) const {
  const PageTransfer::Run run = transfer_.blocks[block].lines;
  for_each_page(block, pages, [&](size_t page) {
    char* const to = &out[page % kBlockPages * kPageBytes];
    const uint32_t slot = std::atomic_ref(transfer_.slots[page]);
    slot == PageTransfer::kNoSlot
        ? std::memset(to, 0, kPageBytes)
        : std::memcpy(to, PageTransfer::slot_in(space_, slot), kPageBytes);
  });
  std::atomic_thread_fence(std::memory_order_acquire);
  return run;
}

bool Mirror::read_newest(size_t block, PageSet pages, std::span<char> out) const {
  const PageTransfer::Block& shared = transfer_.blocks[block];
  for (Duration waited{}; waited < kPatienceForBlock; waited += kRetry) {
    // Each time, since a room that is still serving an earlier wish may drop the block.
    const bool is_lent = transfer_.is_lending;
    if (is_lent && !borrow(block)) return false;
    const uint32_t version = shared.version;
    const bool is_kept = (pages & ~shared.kept) == 0;
    if (!is_kept && !is_lent) return false;
    if (is_kept && version % 2 == 0) {
      const PageTransfer::Run run = copy_live_block(block, pages, out);
      if (shared.version == version) {
        for_each_run(run, [&](BytesView lines) { apply_changed_lines(lines, pages, out); });
        return true;
      }
    }
    std::this_thread::sleep_for(kRetry);
  }
  return false;
}

size_t Mirror::pages_kept() const {
  size_t count = 0;
  for (const PageSet pages : kept_) count += std::popcount(pages);
  return count;
}

void Mirror::drop_oldest() {
  for (const Undo& undo : checkpoints_.front().undo) undo_bytes_ -= undo.lines.size();
  checkpoints_.pop_front();
}

std::vector<Step> Mirror::steps() const {
  std::vector<Step> steps(checkpoints_.size());
  std::ranges::transform(checkpoints_, steps.begin(), &Checkpoint::step);
  return steps;
}

std::deque<Mirror::Checkpoint>::const_iterator Mirror::find(Step step) const {
  const auto found = std::ranges::find(checkpoints_, step, &Checkpoint::step);
  if (found == checkpoints_.end()) {
    fail(Cause::kUnavailable, "the checkpoint of step {} is no longer in memory", step);
  }
  return found;
}

std::span<const uint64_t> Mirror::block_hashes(Step step) const { return find(step)->block_hashes; }

uint64_t Mirror::world_bytes(Step step) const { return find(step)->pages * kPageBytes; }

std::vector<const Mirror::Undo*> Mirror::undos_since(Step step, size_t block) const {
  std::vector<const Undo*> undos;
  for (auto checkpoint = find(step); checkpoint != checkpoints_.end(); ++checkpoint) {
    const auto undo = std::ranges::lower_bound(checkpoint->undo, block, {}, &Undo::block);
    if (undo != checkpoint->undo.end() && undo->block == block) undos.push_back(&*undo);
  }
  return undos;
}

PageSet Mirror::pages_kept_since(std::span<const Undo* const> undos, size_t block) const {
  PageSet pages = kept_[block];
  for (const Undo* undo : undos) pages &= ~undo->arrived;
  return pages;
}

bool Mirror::has_whole_block(Step step, size_t block) const {
  const PageSet all = first_pages(find(step)->pages - block * kBlockPages);
  return (pages_kept_since(undos_since(step, block), block) & all) == all;
}

bool Mirror::keeps_whole_block(Step step, size_t block, Step base) const {
  bool all_changed = true;
  for_each_page(block, kept_[block], [&](size_t page) { all_changed &= changed_at_[page] > base; });
  return all_changed && has_whole_block(step, block);
}

std::optional<PageSet> Mirror::read_changes(Step from, Step to, size_t block,
                                            std::span<char> out) const {
  if (from > to || std::ranges::count(checkpoints_, from, &Checkpoint::step) == 0)
    return std::nullopt;
  std::vector<const Undo*> undos = undos_since(from, block);
  undos.resize(undos.size() - undos_since(to, block).size());
  PageSet pages = 0;
  for (const Undo* undo : undos) {
    if (undo->arrived != 0) return std::nullopt;
    pages |= undo->changed;
  }
  for_each_page(0, pages,
                [&](size_t page) { std::memset(&out[page * kPageBytes], 0, kPageBytes); });
  for (const Undo* undo : undos) apply_changed_lines(undo->lines, pages, out);
  return pages;
}

size_t Mirror::largest_change(Step from, Step to, size_t block) const {
  size_t bytes = 0;
  for (const Checkpoint& checkpoint : checkpoints_) {
    if (checkpoint.step < from || checkpoint.step >= to) continue;
    const auto undo = std::ranges::lower_bound(checkpoint.undo, block, {}, &Undo::block);
    if (undo != checkpoint.undo.end() && undo->block == block)
      bytes = std::max(bytes, undo->lines.size());
  }
  return bytes;
}

bool Mirror::read_block(Step step, size_t block, std::span<char> out) const {
  const std::vector<const Undo*> undos = undos_since(step, block);
  const PageSet pages = pages_kept_since(undos, block);
  if (!read_newest(block, pages, out)) return false;
  for (const Undo* undo : undos) apply_changed_lines(undo->lines, pages, out);

  uint64_t hash = 0;
  for_each_page(block, first_pages(out.size() / kPageBytes), [&](size_t page) {
    hash += hash_page(&out[page % kBlockPages * kPageBytes], page);
  });
  return hash == find(step)->block_hashes[block];
}

}  // namespace tickrec::capture
