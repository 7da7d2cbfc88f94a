#include "rerun/trial/live_match.hpp"

#include "rerun/process/changed_lines.hpp"
#include "sdk/capture/page_hash.hpp"
#include "state/compare/comparison.hpp"

namespace tickrec::rerun {
namespace {

using ingame::kPageBytes;
using ingame::kWorldAddress;

uint64_t word_at(const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

}  // namespace

LiveMatch::LiveMatch(const types::WorldView& original, std::span<char> original_bytes,
                     StateHash hash, const types::WorldView& patched,
                     std::span<const uint32_t> changed_pages)
    : original_(original),
      patched_(patched),
      header_(original.header()),
      builds_(original.program(), patched.program()),
      word_comparison_(builds_, {original, patched}),
      late_constants_(builds_),
      world_guesser_(
          [=](uint64_t offset, uint64_t size) { return original_bytes.subspan(offset, size); },
          hash, original, patched),
      patched_start_(patched.bytes(kWorldAddress, header_.heap_begin - kWorldAddress)),
      heap_((header_.heap_end - kWorldAddress) / kPageBytes),
      are_alike_(word_comparison_.are_alike({{0, patched_start_.size()}}) &&
                 word_comparison_.are_alike(types::whole_pages(changed_pages))) {
  late_constants_.look(original_, patched_);
}

void LiveMatch::note_change(capture::WrittenPage written, uint64_t patched_hash) {
  const uint64_t offset = written.page * kPageBytes;
  if (offset < patched_start_.size()) {
    char* const bytes = const_cast<char*>(&patched_.world()[offset]);
    for_each_run(bytes, copy_changed_lines(bytes, &patched_start_[offset]),
                 [&](std::span<char> run) { start_edits_.push_back(run); });
  } else if (written.page < heap_.size()) {  // Nothing alike can point to what only the patch has.
    HeapPage& page = heap_[written.page];
    writes_.pages.push_back({written.page, page.hash ? written.quarters : capture::kAllQuarters});
    if (!page.hash) page.hash = capture::hash_page(&original_.world()[offset], written.page);
    page.pointing |= written.quarters;
    const uint64_t hash = hash_as_original(written.page, page.pointing, patched_hash);
    heap_change_ += hash - *std::exchange(page.hash, hash);
  }
}

uint64_t LiveMatch::hash_as_original(uint32_t page, capture::Quarters& pointing,
                                     uint64_t patched_hash) {
  using capture::kQuarterBytes;
  const char* const bytes = &patched_.world()[page * kPageBytes];
  const uint64_t library_bytes = header_.heap_begin - ingame::kLibraryAddress;
  alignas(kLineBytes) char copy[kPageBytes];
  bool is_copied = false;
  for (unsigned left = std::exchange(pointing, 0); left != 0; left &= left - 1) {
    const size_t quarter = std::countr_zero(left);
#pragma GCC unroll 8
    for (size_t index = 0; index < kQuarterBytes / sizeof(uint64_t); ++index) {
      const size_t at = quarter * kQuarterBytes + index * sizeof(uint64_t);
      const uint64_t theirs = word_at(bytes + at);
      if (theirs - ingame::kLibraryAddress >= library_bytes) [[likely]]
        continue;
      pointing |= 1U << quarter;
      const uint64_t ours = counterpart(theirs, page * kPageBytes + at);
      if (ours == theirs) continue;
      if (!std::exchange(is_copied, true)) std::memcpy(copy, bytes, kPageBytes);
      std::memcpy(copy + at, &ours, sizeof ours);
      writes_.moved_words.push_back({page * kPageBytes + at, ours});
    }
  }
  return is_copied ? capture::hash_page(copy, page) : patched_hash;
}

// A wrong choice only gives a wrong hash, but each choice must be a word that is alike.
uint64_t LiveMatch::counterpart(uint64_t word, uint64_t offset) {
  Counterparts& known = recent_words_[word % recent_words_.size()];
  if (known.word != word) {
    const uint64_t moved = world_guesser_.guess(0, word);
    known = {.word = word, .may_be_unmoved = builds_.are_alike(word, word, patched_)};
    if (moved != word && builds_.are_alike(moved, word, patched_)) known.moved = moved;
  }
  are_alike_ = are_alike_ && (known.moved || known.may_be_unmoved);
  // The original's heap is as it was handed over. Reading it is slow, since nothing else does.
  const bool is_unmoved =
      known.may_be_unmoved && known.moved && word_at(&original_.world()[offset]) == word;
  return is_unmoved ? word : known.moved.value_or(word);
}

bool LiveMatch::has_hash(StateHash live) {
  const uint64_t sum = static_cast<uint64_t>(world_guesser_.repeat(start_edits_)) + heap_change_;
  types::Changes changes = world_guesser_.changes();
  for (const std::span<char> edit : std::exchange(start_edits_, {})) {
    const auto begin = static_cast<uint64_t>(edit.data() - patched_.world().data());
    changes.push_back({begin, begin + edit.size()});
  }
  last_writes_ = std::exchange(writes_, {});
  return are_alike_ && StateHash{sum} == live && word_comparison_.are_alike(changes) &&
         !late_constants_.look(original_, patched_);
}

void LiveMatch::write_all_steps(std::span<char> copy) {
  for (uint32_t page = 0; page < heap_.size(); ++page) {
    if (!heap_[page].hash) continue;
    writes_.pages.push_back({page, capture::kAllQuarters});
    hash_as_original(page, heap_[page].pointing, 0);  // For its moved words.
  }
  last_writes_ = std::exchange(writes_, {});
  write_last_step(copy);
}

void LiveMatch::write_last_step(std::span<char> copy) const {
  using capture::kQuarterBytes;
  for (const auto [begin, end] : world_guesser_.changes())
    std::memcpy(&copy[begin], &original_.world()[begin], end - begin);
  for (const auto [page, quarters] : last_writes_.pages) {
    for (unsigned left = quarters; left != 0; left &= left - 1) {
      const size_t at = page * kPageBytes + std::countr_zero(left) * kQuarterBytes;
      std::memcpy(&copy[at], &patched_.world()[at], kQuarterBytes);
    }
  }
  for (const MovedWord& word : last_writes_.moved_words)
    std::memcpy(&copy[word.offset], &word.original, sizeof word.original);
}

}  // namespace tickrec::rerun
