// What the synthetic game and its server both know.
#pragma once

#include <cstdint>
#include <string_view>

#include "synthetic/draws.hpp"

namespace tickrec::synthetic {

constexpr uint32_t kStepsPerSecond = 30;
constexpr uint64_t kRecordBytes = 64;

enum class Pattern : uint64_t { kClustered, kScattered, kSweep, kDrifting };

// The game's config is the bytes of this struct. A step number of 0 means never.
struct Config {
  uint64_t records = 1;
  uint64_t unique_records = 0;  // The leading ones, filled from the room's seed.
  uint64_t map_set = 0;         // Sets share no map.
  uint64_t maps = 1;
  uint64_t first_map = 0;
  uint64_t work_operations = 0;
  uint64_t dirty_records = 0;
  Pattern pattern = Pattern::kClustered;
  uint64_t round_steps = 0;
  uint64_t crash_step = 0;
  uint64_t hang_step = 0;
};

// In the config of the build that loads its map, this follows the Config, and the file's path
// follows this. The file has the four words of each record.
struct MapLoading {
  uint64_t operations = 0;  // Of arithmetic, spread over the reading.
};

inline uint64_t map_key(const Config& config, uint64_t map) {
  return Draws(config.map_set, "map", map).next();
}

// The one message that each step sends.
struct Progress {
  uint64_t step;
  uint64_t actions;  // A digest of all so far, which the server checks against its own.
};

constexpr uint64_t digest_action(uint64_t before, uint16_t kind, uint32_t client,
                                 std::string_view data) {
  return mix(mix(before, uint64_t{kind} << 32 | client), data);
}

}  // namespace tickrec::synthetic
