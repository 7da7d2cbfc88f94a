#pragma once

#include <cstdint>

namespace tickrec::bench {

enum class Pattern : uint64_t {
  kClustered,  // One run of pages, at a random place in the first 5% of the world.
  kHot,        // The same pages each step.
  kScattered,
  kSweep,
  kRewrite,       // Clustered, but every tenth step writes every page.
  kSplitRewrite,  // The same, but 40 steps in 200 scatter 100 pages, which splits every huge page.
};

// The config of pages_game.cpp is the bytes of this struct.
struct PagesConfig {
  uint64_t world_bytes;
  Pattern pattern;
  uint64_t pages;       // Written by a step.
  uint64_t operations;  // Of arithmetic in a step.
};

}  // namespace tickrec::bench
