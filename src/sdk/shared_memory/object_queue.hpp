#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "format/object.hpp"

namespace tickrec::shared_memory {

// Takes a checkpoint's objects from the thread that packs it to the one that keeps them. The first
// never waits, so the queue can grow to one checkpoint.
class ObjectQueue {
 public:
  // The packing end. The queue ends with it, even if its job is dropped before it has run.
  class Writer {
   public:
    explicit Writer(std::shared_ptr<ObjectQueue> queue) : queue_(std::move(queue)) {}
    Writer(const Writer&) = delete;
    ~Writer() {
      const std::lock_guard lock(queue_->mutex_);
      queue_->ended_ = true;
      queue_->changed_.notify_one();
    }

    void push(const std::vector<format::Object>& objects) const {
      if (objects.empty()) return;
      const std::lock_guard lock(queue_->mutex_);
      queue_->objects_.insert(queue_->objects_.end(), objects.begin(), objects.end());
      queue_->changed_.notify_one();
    }

   private:
    std::shared_ptr<ObjectQueue> queue_;
  };

  // Waits for objects, and takes all that there are. Nothing once there will be no more.
  std::vector<format::Object> take() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return ended_ || !objects_.empty(); });
    return std::exchange(objects_, {});
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<format::Object> objects_;
  bool ended_ = false;
};

}  // namespace tickrec::shared_memory
