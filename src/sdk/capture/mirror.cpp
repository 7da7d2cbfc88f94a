#include "sdk/capture/mirror.hpp"

#include <emmintrin.h>
#include <sys/mman.h>

#include <algorithm>
#include <numeric>

#include "sdk/capture/page_hash.hpp"

namespace tickrec::capture {
namespace {

// An undo is a list of lines of eight words. Each has its number in the block (2 bytes), a bit for
// each word that changed (1 byte), and those words' old values XORed with their new. XOR needs no
// order, so a page that is copied twice simply gets more lines.
using Line = std::array<uint64_t, 8>;
constexpr size_t kPageLines = kPageBytes / sizeof(Line);

bool is_zeroes(const char* page) {
  static const std::array<char, kPageBytes> zeroes{};
  return std::memcmp(page, zeroes.data(), kPageBytes) == 0;
}

bool are_equal_lines(const char* first, const char* second) {
  const auto same = [&](size_t part) {
    return _mm_cmpeq_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(first) + part),
                          _mm_loadu_si128(reinterpret_cast<const __m128i*>(second) + part));
  };
  return _mm_movemask_epi8(same(0) & same(1) & same(2) & same(3)) == 0xffff;
}

// Makes `before` equal to `after`. Only the lines that differ are written, since a heavy room
// changes a few in nearly every page.
void update_page(Bytes& undo, size_t page, char* before, const char* after) {
  std::array<char, kPageLines * (3 + sizeof(Line))> buffer;
  char* out = buffer.data();
  for (size_t line = 0; line < kPageLines; ++line) {
    // The processor's own prefetching stops at the end of a page.
    __builtin_prefetch(before + kPageBytes + line * sizeof(Line));
    __builtin_prefetch(after + kPageBytes + line * sizeof(Line));
    if (are_equal_lines(before + line * sizeof(Line), after + line * sizeof(Line))) continue;

    Line old_words, new_words;
    std::memcpy(&old_words, before + line * sizeof(Line), sizeof(Line));
    std::memcpy(&new_words, after + line * sizeof(Line), sizeof(Line));
    std::memcpy(before + line * sizeof(Line), &new_words, sizeof(Line));
    const auto number = static_cast<uint16_t>(page % kBlockPages * kPageLines + line);
    std::memcpy(out, &number, 2);
    char& changed = out[2];
    out += 3;
    unsigned words = 0;
    for (size_t word = 0; word < 8; ++word) {  // With no branch, since none could be predicted.
      const uint64_t difference = old_words[word] ^ new_words[word];
      const unsigned differs = static_cast<unsigned>(difference != 0);
      std::memcpy(out, &difference, 8);
      out += size_t{8} * differs;
      words |= differs << word;
    }
    changed = static_cast<char>(words);
  }
  undo.append(buffer.data(), out);
}

void apply_undo(BytesView undo, PageSet pages, std::span<char> block) {
  for (const char* in = undo.data(); in != undo.end();) {
    uint16_t number = 0;
    std::memcpy(&number, in, 2);
    auto changed = static_cast<uint8_t>(in[2]);
    if ((pages >> (number / kPageLines) & 1) == 0) {
      in += 3 + 8 * std::popcount(changed);
      continue;
    }
    for (in += 3; changed != 0; changed &= changed - 1, in += 8) {
      char* const at = &block[number * sizeof(Line) + std::countr_zero(changed) * 8];
      uint64_t word = 0, difference = 0;
      std::memcpy(&word, at, 8);
      std::memcpy(&difference, in, 8);
      word ^= difference;
      std::memcpy(at, &word, 8);
    }
  }
}

}  // namespace

Mirror::Mirror(PageTransfer& transfer, std::span<const char> space, Limits limits)
    : transfer_(transfer), space_(space), limits_(limits), copy_(space.size()) {
  if (transfer_.state == PageTransfer::State::kFull && transfer_.has_every_page) return;
  // An earlier mirror may have left it full, of changes to a world that this one lacks.
  auto full = PageTransfer::State::kFull;
  transfer_.state.compare_exchange_strong(full, PageTransfer::State::kEmpty);
  transfer_.wants_every_page = true;
}

std::optional<Step> Mirror::catch_up() {
  if (transfer_.state == PageTransfer::State::kFull) {
    if (!std::exchange(has_taken_transfer_, true)) {
      if (take_transfer()) return checkpoints_.back().step;
      transfer_.wants_every_page = true;
    }
    let_go_of_stored_pages();
    copy_borrowed_pages();
    has_taken_transfer_ = false;
    transfer_.state = PageTransfer::State::kEmpty;
  }
  auto empty = PageTransfer::State::kEmpty;
  transfer_.state.compare_exchange_strong(empty, PageTransfer::State::kAsked);
  transfer_.asked.ring();
  return std::nullopt;
}

void Mirror::grow(size_t pages) {
  TICKREC_ASSERT(pages >= page_hashes_.size() && pages <= space_.size() / kPageBytes);
  kept_.resize(block_count(pages));
  changed_at_.resize(pages);
  page_hashes_.resize(pages);
  block_hashes_.resize(block_count(pages));
}

bool Mirror::take_transfer() {
  grow(transfer_.world_pages);
  borrows_transfer_ = checkpoints_.empty() && pages_kept() == 0;
  for (size_t block = 0; block < block_hashes_.size(); ++block) take_block(block);
  if (StateHash{std::reduce(block_hashes_.begin(), block_hashes_.end())} != transfer_.hash)
    return false;

  const Step step = transfer_.step;
  if (checkpoints_.empty() || checkpoints_.back().step != step) {
    checkpoints_.push_back({step, page_hashes_.size(), block_hashes_, {}});
  }
  while (checkpoints_.size() > 1 && step - checkpoints_[1].step >= limits_.steps) drop_oldest();
  return true;
}

void Mirror::take_block(size_t block) {
  Undo undo{block, transfer_.pages[block] & ~kept_[block]};
  for_each_page(block, transfer_.pages[block], [&](size_t page) {
    const char* const bytes = transferred_page(page);
    const uint64_t hash = hash_page(bytes, page);
    const bool arrives = (undo.arrived >> page % kBlockPages & 1) != 0;
    if (hash == page_hashes_[page] && !arrives) return;
    block_hashes_[block] += hash - std::exchange(page_hashes_[page], hash);
    changed_at_[page] = transfer_.step;
    if (borrows_transfer_) return;
    undo.changed |= PageSet{1} << page % kBlockPages;

    char* const kept = &copy_.bytes()[page * kPageBytes];
    if (!checkpoints_.empty() && !arrives) return update_page(undo.words, page, kept, bytes);
    // A page that has only ever held zeroes takes no memory.
    if (!arrives || !is_zeroes(bytes)) std::memcpy(kept, bytes, kPageBytes);
  });
  kept_[block] |= undo.arrived;
  if (checkpoints_.empty() || (undo.words.empty() && undo.arrived == 0)) return;

  undo.words.shrink_to_fit();
  undo_bytes_ += undo.words.size();
  changed_bytes_ += undo.words.size() + std::popcount(undo.arrived) * kQuarterBytes;
  checkpoints_.back().undo.push_back(std::move(undo));
  const uint64_t world_bytes = page_hashes_.size() * kPageBytes;
  for (; undo_bytes_ > limits_.undo_bytes + limits_.undo_worlds * world_bytes; ++dropped_)
    drop_oldest();
}

void Mirror::let_go_of_stored_pages() {
  std::optional<Step> base;
  while (!bases_.empty() && !checkpoints_.empty() && bases_.front() <= checkpoints_.front().step) {
    base = bases_.front();
    bases_.pop_front();
  }
  for (size_t block = 0; base && block < kept_.size(); ++block) {
    for_each_page(block, kept_[block], [&](size_t page) {
      if (changed_at_[page] > *base) return;
      kept_[block] &= ~(PageSet{1} << page % kBlockPages);
      // It then reads as zeroes, which take_block() relies on.
      if (!borrows_transfer_) madvise(&copy_.bytes()[page * kPageBytes], kPageBytes, MADV_DONTNEED);
    });
  }
}

void Mirror::copy_borrowed_pages() {
  if (!std::exchange(borrows_transfer_, false)) return;
  for (size_t block = 0; block < kept_.size(); ++block) {
    for_each_page(block, kept_[block], [&](size_t page) {
      const char* const bytes = transferred_page(page);
      if (!is_zeroes(bytes)) std::memcpy(&copy_.bytes()[page * kPageBytes], bytes, kPageBytes);
    });
  }
}

const char* Mirror::transferred_page(size_t page) const {
  return &space_[transfer_.slots[page] * kPageBytes];
}

const char* Mirror::kept_page(size_t page) const {
  return borrows_transfer_ ? transferred_page(page) : &copy_.bytes()[page * kPageBytes];
}

size_t Mirror::pages_kept() const {
  size_t count = 0;
  for (const PageSet pages : kept_) count += std::popcount(pages);
  return count;
}

void Mirror::drop_oldest() {
  for (const Undo& undo : checkpoints_.front().undo) undo_bytes_ -= undo.words.size();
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
    for (const Undo& undo : checkpoint->undo) {
      if (undo.block == block) undos.push_back(&undo);
    }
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
  for (const Undo* undo : undos) apply_undo(undo->words, pages, out);
  return pages;
}

bool Mirror::read_block(Step step, size_t block, std::span<char> out) const {
  const std::vector<const Undo*> undos = undos_since(step, block);
  const PageSet pages = pages_kept_since(undos, block);
  for_each_page(block, pages, [&](size_t page) {
    std::memcpy(&out[page % kBlockPages * kPageBytes], kept_page(page), kPageBytes);
  });
  for (const Undo* undo : undos) apply_undo(undo->words, pages, out);

  uint64_t hash = 0;
  for_each_page(block, first_pages(out.size() / kPageBytes), [&](size_t page) {
    hash += hash_page(&out[page % kBlockPages * kPageBytes], page);
  });
  return hash == find(step)->block_hashes[block];
}

}  // namespace tickrec::capture
