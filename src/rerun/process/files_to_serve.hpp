#pragma once

#include <mutex>
#include <set>
#include <string>

#include "base/bytes.hpp"

namespace tickrec::rerun {

// A patch's changed files, for all of its players. Any thread may use it.
class FilesToServe {
 public:
  explicit FilesToServe(Bytes packed) : packed_(std::move(packed)) {}

  const Bytes& packed() const { return packed_; }  // For game::ServedFiles.

  void note_use(const std::string& path) const {
    const std::scoped_lock lock(mutex_);
    used_.insert(path);
  }
  // In any play so far.
  bool was_used(const std::string& path) const {
    const std::scoped_lock lock(mutex_);
    return used_.contains(path);
  }

 private:
  const Bytes packed_;
  mutable std::mutex mutex_;
  mutable std::set<std::string> used_;
};

}  // namespace tickrec::rerun
