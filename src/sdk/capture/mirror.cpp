#include "sdk/capture/mirror.hpp"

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

void append_undo(Bytes& undo, size_t page, const char* before, const char* after) {
  std::array<char, kPageLines * (3 + sizeof(Line))> buffer;
  char* out = buffer.data();
  for (size_t line = 0; line < kPageLines; ++line) {
    Line old_words, new_words;
    std::memcpy(&old_words, before + line * sizeof(Line), sizeof(Line));
    std::memcpy(&new_words, after + line * sizeof(Line), sizeof(Line));
    uint64_t any = 0;
    for (size_t word = 0; word < 8; ++word) any |= old_words[word] ^ new_words[word];
    if (any == 0) continue;

    const auto number = static_cast<uint16_t>(page % kBlockPages * kPageLines + line);
    std::memcpy(out, &number, 2);
    char& changed = out[2] = 0;
    out += 3;
    for (size_t word = 0; word < 8; ++word) {
      const uint64_t difference = old_words[word] ^ new_words[word];
      if (difference == 0) continue;
      std::memcpy(out, &difference, 8);
      out += 8;
      changed = static_cast<char>(changed | 1 << word);
    }
  }
  undo.append(buffer.data(), out);
}

void apply_undo(BytesView undo, std::span<char> block) {
  for (const char* in = undo.data(); in != undo.end();) {
    uint16_t number = 0;
    std::memcpy(&number, in, 2);
    auto changed = static_cast<uint8_t>(in[2]);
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
    : transfer_(transfer),
      space_(space),
      limits_(limits),
      copy_(space.size()),
      page_hashes_(space.size() / kPageBytes),
      block_hashes_(block_count(page_hashes_.size())) {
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
    has_taken_transfer_ = false;
    transfer_.state = PageTransfer::State::kEmpty;
  }
  auto empty = PageTransfer::State::kEmpty;
  transfer_.state.compare_exchange_strong(empty, PageTransfer::State::kAsked);
  transfer_.asked.ring();
  return std::nullopt;
}

bool Mirror::take_transfer() {
  for (size_t block = 0; block < block_hashes_.size(); ++block) take_block(block);
  if (StateHash{std::reduce(block_hashes_.begin(), block_hashes_.end())} != transfer_.hash)
    return false;

  const Step step = transfer_.step;
  if (checkpoints_.empty() || checkpoints_.back().step != step) {
    checkpoints_.push_back({step, block_hashes_, {}});
  }
  while (checkpoints_.size() > 1 && step - checkpoints_[1].step >= limits_.steps) drop_oldest();
  return true;
}

void Mirror::take_block(size_t block) {
  Bytes undo;
  for_each_page(block, transfer_.pages[block], [&](size_t page) {
    const char* const bytes = &space_[transfer_.slots[page] * kPageBytes];
    const uint64_t hash = hash_page(bytes, page);
    if (hash == page_hashes_[page]) return;
    block_hashes_[block] += hash - std::exchange(page_hashes_[page], hash);

    char* const kept = &copy_.bytes()[page * kPageBytes];
    if (!checkpoints_.empty()) append_undo(undo, page, kept, bytes);
    // A page that has only ever held zeroes takes no memory.
    if (!is_zeroes(bytes) || !is_zeroes(kept)) std::memcpy(kept, bytes, kPageBytes);
  });
  if (undo.empty()) return;

  undo.shrink_to_fit();
  undo_bytes_ += undo.size();
  checkpoints_.back().undo.push_back({block, std::move(undo)});
  for (; undo_bytes_ > limits_.undo_bytes; ++dropped_) drop_oldest();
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

void Mirror::read_block(Step step, size_t block, std::span<char> out) const {
  std::memcpy(out.data(), &copy_.bytes()[block * kBlockBytes], out.size());
  for (auto checkpoint = find(step); checkpoint != checkpoints_.end(); ++checkpoint) {
    for (const Undo& undo : checkpoint->undo) {
      if (undo.block == block) apply_undo(undo.words, out);
    }
  }
}

}  // namespace tickrec::capture
