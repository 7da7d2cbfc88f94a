#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tickrec::types {

// One `.name` or `[index]` of a path.
struct PathPart {
  static constexpr int64_t kEveryIndex = INT64_MIN;

  std::string_view name;  // Empty for an index.
  int64_t index = 0;

  bool is_index() const { return name.empty(); }
};

enum class EveryIndex : uint8_t { kRefused, kAllowed };

// Such as "enemies[412].health", or "enemies[].health" for that of each. The parts point into
// `path`. Throws kInvalid.
std::vector<PathPart> parse_path(std::string_view path, EveryIndex every = EveryIndex::kRefused);

// Adds ".name" or "[index]". finish_path() drops the dot from a whole path's start.
void append(std::string& path, const PathPart& part);
std::string finish_path(std::string path);

}  // namespace tickrec::types
