#pragma once

#include <functional>
#include <map>

#include "base/step_record.hpp"
#include "state/compare/changes.hpp"
#include "state/compare/relocation.hpp"

namespace tickrec::rerun {

// Guesses the original build's next world by writing into it what the patched build wrote, with its
// pointers and globals put back where the original has them. A guess that has the live room's hash
// is the live room's world, so the original need not play that step.
class WorldGuesser {
 public:
  // Gives those bytes of the original's world, to be written.
  using Edit = std::function<std::span<char>(uint64_t offset, uint64_t size)>;

  // `hash` is the original's.
  WorldGuesser(Edit edit, StateHash hash, const types::WorldView& original,
               const types::WorldView& patched);

  // Makes one step of the world from the patched world's edits, and returns its hash. If the
  // step is thought to have grown the original's world, its view must have grown already.
  StateHash repeat(const std::vector<std::span<char>>& patched_edits);
  // What that step wrote.
  const types::Changes& changes() const { return changes_; }
  // What the original writes over the word `ours`, where the patch has `theirs`.
  uint64_t guess(uint64_t ours, uint64_t theirs);

 private:
  struct Global {
    uint64_t original;
    uint64_t patched;
  };

  void follow_growth();
  void copy_globals(uint64_t begin, uint64_t end);
  void copy(uint64_t from, uint64_t to, uint64_t size);
  uint64_t hash_of(uint64_t page) const;

  const Edit edit_;
  const types::WorldView original_;
  const types::WorldView patched_;
  ingame::WorldHeader header_;
  types::Relocation forwards_;
  types::Relocation backwards_;
  std::map<uint64_t, Global> globals_;  // That both have, by where the patch's ends.
  std::vector<std::optional<uint64_t>> page_hashes_;
  types::Changes changes_;
  uint64_t sum_;
};

}  // namespace tickrec::rerun
