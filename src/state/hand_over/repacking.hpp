#pragma once

#include <map>

#include "game/loader/game.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// New room for the elements of a deque or a flat table, which are laid out by their size.
struct Repacking {
  std::vector<uint64_t> places;        // Of each element, in order.
  std::map<uint64_t, uint64_t> words;  // The container's own, by their addresses in the original.
  std::vector<uint64_t> old_blocks;    // To free once the elements have moved.
  Block old_directory;                 // Only the container may point here.
};

// If so, its elements stay where they are, and its Repacking only keeps its words as they were.
bool keeps_its_blocks(const Match& container);

// At most what repack() allocates.
uint64_t bytes_to_repack(const WorldView& original, const Census::Leaf& container);
Repacking repack(const WorldView& original, const Census::Leaf& container, game::Game& game);

}  // namespace tickrec::types
