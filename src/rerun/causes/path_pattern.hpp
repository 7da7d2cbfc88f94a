// Paths in which "[]" stands for each element, such as "enemies[].health".
#pragma once

#include <map>

#include "state/types/value.hpp"

namespace tickrec::rerun {

inline bool is_pattern(std::string_view path) { return path.find("[]") != std::string_view::npos; }

// All that `path` leads to, in order, each with its own path. Throws as Value::find() does.
std::vector<types::Value::Named> values_at(const types::WorldView& world, std::string_view path);

// Notices which of those change from a step to the next.
class PatternFollower {
 public:
  // Without a value if it has gone.
  using Change = std::pair<std::string, std::optional<types::Value>>;

  explicit PatternFollower(std::string path) : path_(std::move(path)) {}

  // All of them, for the first world.
  std::vector<Change> changes(const types::WorldView& world);

 private:
  std::string path_;
  std::vector<std::pair<std::string, uint64_t>> digests_;
  std::map<std::string, uint64_t> aims_;  // Of the pointers among them.
};

}  // namespace tickrec::rerun
