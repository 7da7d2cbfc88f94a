#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "os/loop.hpp"

namespace tickrec::worker {

// Tells whether the disk under a worker's cache has stopped answering, without waiting for it.
class CacheWatch {
 public:
  explicit CacheWatch(const std::filesystem::path& folder);
  CacheWatch(const CacheWatch&) = delete;
  CacheWatch& operator=(const CacheWatch&) = delete;

  bool is_hung() const;

 private:
  // Its thread may never come back, so that is detached, and ends once this is gone.
  std::shared_ptr<std::atomic<os::Time>> waiting_since_;
};

}  // namespace tickrec::worker
