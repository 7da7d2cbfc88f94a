#pragma once

#include "state/types/fingerprint.hpp"
#include "state/types/path.hpp"

namespace tickrec::types {

// The paths that a user has asked a comparison to leave out, with all that they hold.
class IgnoredPaths {
 public:
  // How far a path has come along those that begin as it does.
  struct Progress {
    uint64_t candidates = 0;
    uint32_t depth = 0;
    bool is_ignored = false;

    bool ignores_anything() const { return is_ignored || candidates != 0; }
    // The same for two that ignore the same from here on. Zero if that is nothing.
    uint64_t print() const { return is_ignored ? 1 : candidates != 0 ? mix(candidates, depth) : 0; }
  };

  // Throws kInvalid.
  explicit IgnoredPaths(const std::vector<std::string>& paths);
  IgnoredPaths(const IgnoredPaths&) = delete;

  const std::vector<std::string>& all() const { return texts_; }
  Progress start() const;
  Progress after(Progress progress, const PathPart& part) const;

 private:
  const std::vector<std::string> texts_;
  std::vector<std::vector<PathPart>> paths_;
};

}  // namespace tickrec::types
