#include "state/compare/ignored_paths.hpp"

#include <bit>

#include "base/error.hpp"

namespace tickrec::types {
namespace {

constexpr size_t kMostPaths = 63;  // Progress has a bit for each.

}  // namespace

IgnoredPaths::IgnoredPaths(const std::vector<std::string>& paths) : texts_(paths) {
  if (paths.size() > kMostPaths)
    fail(Cause::kInvalid, "at most {} paths can be ignored", kMostPaths);
  for (const std::string& text : texts_) {
    if (text.empty()) fail(Cause::kInvalid, "a path to ignore cannot be empty");
    paths_.push_back(parse_path(text, EveryIndex::kAllowed));
  }
}

IgnoredPaths::Progress IgnoredPaths::start() const { return {(uint64_t{1} << paths_.size()) - 1}; }

IgnoredPaths::Progress IgnoredPaths::after(Progress progress, const PathPart& part) const {
  Progress next{.depth = progress.depth + 1, .is_ignored = progress.is_ignored};
  for (uint64_t rest = progress.candidates; rest != 0; rest &= rest - 1) {
    const std::vector<PathPart>& path = paths_[std::countr_zero(rest)];
    const PathPart& wanted = path[progress.depth];
    if (wanted.name != part.name ||
        (wanted.index != part.index && wanted.index != PathPart::kEveryIndex))
      continue;
    if (next.depth == path.size()) return {.is_ignored = true};
    next.candidates |= rest & -rest;
  }
  return next;
}

}  // namespace tickrec::types
