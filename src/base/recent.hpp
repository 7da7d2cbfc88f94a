#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <mutex>
#include <string>

namespace tickrec {

// Keeps the few values that were last used. One that is dropped lives on while someone has it.
// Any thread.
template <typename Value>
class Recent {
 public:
  explicit Recent(size_t most) : most_(most) {}

  // Null if it is not kept.
  std::shared_ptr<Value> find(const std::string& key) { return find_or_keep(key, nullptr); }

  std::shared_ptr<Value> find_or_keep(const std::string& key, std::shared_ptr<Value> fresh) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find(entries_, key, &Entry::first);
    if (found != entries_.end()) {
      entries_.splice(entries_.begin(), entries_, found);
      return found->second;
    }
    if (fresh) entries_.emplace_front(key, fresh);
    if (entries_.size() > most_) entries_.pop_back();
    return fresh;
  }

 private:
  using Entry = std::pair<std::string, std::shared_ptr<Value>>;

  const size_t most_;
  std::mutex mutex_;
  std::list<Entry> entries_;  // The last used first.
};

}  // namespace tickrec
