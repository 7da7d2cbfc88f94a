#pragma once

#include <filesystem>
#include <optional>

#include "format/object.hpp"

namespace tickrec::rerun {

// Fetched objects, one to a file, which any number of processes may share or delete. Nothing in it
// is trusted, and nothing about it can fail a re-run. The least recently used go first.
class ObjectCache {
 public:
  static constexpr uint64_t kDefaultBytes = 2'000'000'000;

  explicit ObjectCache(const std::filesystem::path& cache_folder, uint64_t bytes = kDefaultBytes);

  std::optional<format::Object> find(const ObjectId& id) const;
  bool may_have(const ObjectId& id) const;  // With no look at its bytes.
  void keep(const format::Object& object) const;

 private:
  std::filesystem::path folder_;
  uint64_t bytes_;
};

}  // namespace tickrec::rerun
