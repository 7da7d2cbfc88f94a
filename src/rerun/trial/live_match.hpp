#pragma once

#include "rerun/trial/world_guesser.hpp"
#include "sdk/capture/page_hash.hpp"
#include "state/compare/late_constants.hpp"
#include "state/compare/word_comparison.hpp"

namespace tickrec::rerun {

// In a patched build's process: tells whether its world is still the live room's, with no copy of
// either. It hashes each changed page as the original build would have written it. If the sum is
// the live hash, the worlds are alike word for word, as a WorldGuesser and a WordComparison would
// have found.
class LiveMatch {
 public:
  // `patched` has just been handed over from `original`, whose hash is `hash`, and differs from it
  // in `changed_pages`. This writes to the globals in `original_bytes`, which are the original's.
  LiveMatch(const types::WorldView& original, std::span<char> original_bytes, StateHash hash,
            const types::WorldView& patched, std::span<const uint32_t> changed_pages);

  // For each page that a step changed, while that is in the processor's cache.
  void note_change(capture::WrittenPage written, uint64_t patched_hash);
  // Ends the step. After the first false, this is of no further use. It is false too for a step
  // that builds a function's constant, since the comparison must see that step by itself.
  bool has_hash(StateHash live);
  // Call it when both views have grown, from one size to another, before noting their new pages.
  void follow_growth() { heap_.resize(original_.world().size() / capture::kPageBytes); }

  // After a step that had the live hash, these make `copy` the live room's world. For the first it
  // must be a copy of `original_bytes`, and for the second that world as of the step before.
  void write_all_steps(std::span<char> copy);
  void write_last_step(std::span<char> copy) const;

 private:
  struct HeapPage {
    std::optional<uint64_t> hash;                        // The original's, once it has changed.
    capture::Quarters pointing = capture::kAllQuarters;  // Those that may point into the library.
  };
  // What the original may have where the patch has `word`.
  struct Counterparts {
    uint64_t word = 0;
    std::optional<uint64_t> moved;
    bool may_be_unmoved = false;
  };

  struct MovedWord {
    uint64_t offset;
    uint64_t original;
  };
  struct HeapWrites {
    std::vector<capture::WrittenPage> pages;
    std::vector<MovedWord> moved_words;  // In those, where the original has another word.
  };

  uint64_t hash_as_original(uint32_t page, capture::Quarters& pointing, uint64_t patched_hash);
  uint64_t counterpart(uint64_t word, uint64_t offset);

  const types::WorldView original_;
  const types::WorldView patched_;
  const ingame::WorldHeader header_;
  types::BuildPair builds_;
  types::WordComparison word_comparison_;
  types::LateConstants late_constants_;
  WorldGuesser world_guesser_;  // Of the header and the globals, which may have moved.
  Bytes patched_start_;         // Those, as they were after the last step.
  std::vector<std::span<char>> start_edits_;
  std::vector<HeapPage> heap_;
  uint64_t heap_change_ = 0;                     // To the sum of its hashes.
  std::array<Counterparts, 1021> recent_words_;  // A prime, since addresses share their low bits.
  bool are_alike_;
  HeapWrites writes_, last_writes_;  // Of this step so far, and of the one that has ended.
};

}  // namespace tickrec::rerun
