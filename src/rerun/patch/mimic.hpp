#pragma once

#include <map>

#include "game/compare/relocation.hpp"
#include "rerun/watched_world.hpp"

namespace tickrec::rerun {

// Guesses the original build's next world by writing into it what the patched build wrote, with its
// pointers and globals put back where the original has them. A guess that has the live room's hash
// is the live room's world, so the original need not play that step.
class Mimic {
 public:
  // `original` is a view of `world`, whose hash is `hash`.
  Mimic(WatchedWorld& world, StateHash hash, const types::WorldView& original,
        const types::WorldView& patched);

  // Makes one step of the world from the patched world's edits, and returns its hash.
  StateHash repeat(const std::vector<std::span<char>>& patched_edits);

 private:
  struct Global {
    uint64_t original;
    uint64_t patched;
  };

  void copy_globals(uint64_t begin, uint64_t end);
  void copy(uint64_t from, uint64_t to, uint64_t size);
  uint64_t guess(uint64_t ours, uint64_t theirs);
  uint64_t hash_of(uint64_t page) const;

  WatchedWorld& world_;
  const types::WorldView original_;
  const types::WorldView patched_;
  const ingame::WorldHeader header_;
  types::Relocation forwards_;
  types::Relocation backwards_;
  std::map<uint64_t, Global> globals_;  // That both have, by where the patch's ends.
  std::vector<std::optional<uint64_t>> page_hashes_;
  uint64_t sum_;
};

}  // namespace tickrec::rerun
