#pragma once

#include <map>

#include "base/ids.hpp"
#include "os/loop.hpp"

namespace tickrec::recorder {

// The sessions that are sending in bulk, as new ones do. Alone, they need not spread it out.
class BulkSenders {
 public:
  explicit BulkSenders(os::Loop& loop) : loop_(loop) {}

  void join(const SessionId& session) {
    const os::Time now = loop_.now();
    std::erase_if(last_seen_, [&](const auto& seen) { return seen.second < now - kMemory; });
    last_seen_[session] = now;
  }
  // As of the last join().
  bool is_small() const { return last_seen_.size() <= kFew; }

 private:
  static constexpr os::Duration kMemory = std::chrono::seconds(1);
  static constexpr size_t kFew = 2;

  os::Loop& loop_;
  std::map<SessionId, os::Time> last_seen_;
};

}  // namespace tickrec::recorder
