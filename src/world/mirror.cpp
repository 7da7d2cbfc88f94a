#include "world/mirror.hpp"

#include <algorithm>
#include <numeric>

#include "world/page_hash.hpp"

namespace tickrec::world {
namespace {

// An undo is a list of lines of eight words. Each has its number in the block (2 bytes), a bit for
// each word that changed (1 byte), and those words' old values XORed with their new. XOR needs no
// order, so a page that is copied twice simply gets more lines.
using Line = std::array<uint64_t, 8>;
constexpr size_t kPageLines = kPageBytes / sizeof(Line);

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

Mirror::Mirror(std::span<const char> world, Bulletin& bulletin, Limits limits)
    : world_(world),
      bulletin_(bulletin),
      limits_(limits),
      copy_(world.size()),
      page_hashes_(world.size() / kPageBytes),
      block_hashes_(block_count(page_hashes_.size())),
      suspect_(block_hashes_.size()) {
  distrust_everything();
}

std::optional<Step> Mirror::catch_up() {
  const Step step = bulletin_.begun();
  const std::optional<StateHash> hash = bulletin_.hash_of(step);
  if (!hash) return std::nullopt;
  if (!checkpoints_.empty() && checkpoints_.back().step == step) return step;

  for (size_t count = 0; count < suspect_.size(); ++count) {
    PageSet& pages = suspect_[next_block_];
    pages |= bulletin_.take_changed(next_block_);
    if (pages != 0) copy_block(next_block_, pages);
    // What was copied while a step ran may be of no step at all, so it stays suspect.
    if (bulletin_.begun() != step) return std::nullopt;
    pages = 0;
    next_block_ = (next_block_ + 1) % suspect_.size();
  }
  if (StateHash{std::reduce(block_hashes_.begin(), block_hashes_.end())} != *hash) {
    distrust_everything();
    return std::nullopt;
  }

  checkpoints_.push_back({step, block_hashes_, {}});
  while (checkpoints_.size() > 1 && step - checkpoints_[1].step >= limits_.steps) drop_oldest();
  return step;
}

void Mirror::distrust_everything() {
  for (size_t block = 0; block < suspect_.size(); ++block) {
    suspect_[block] = first_pages(page_hashes_.size() - block * kBlockPages);
  }
}

void Mirror::copy_block(size_t block, PageSet pages) {
  Bytes undo;
  for_each_page(block, pages, [&](size_t page) {
    // The world may change under a reader, so it is read once.
    alignas(64) std::array<char, kPageBytes> fresh;
    std::memcpy(fresh.data(), &world_[page * kPageBytes], kPageBytes);
    const uint64_t hash = hash_page(fresh.data(), page);
    if (hash == page_hashes_[page]) return;
    block_hashes_[block] += hash - std::exchange(page_hashes_[page], hash);

    char* const kept = &copy_.bytes()[page * kPageBytes];
    if (!checkpoints_.empty()) append_undo(undo, page, kept, fresh.data());
    // A page that has only ever held zeroes takes no memory.
    static const std::array<char, kPageBytes> zeroes{};
    if (fresh != zeroes || std::memcmp(kept, zeroes.data(), kPageBytes) != 0) {
      std::memcpy(kept, fresh.data(), kPageBytes);
    }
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

}  // namespace tickrec::world
