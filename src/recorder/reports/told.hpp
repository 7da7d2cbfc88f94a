#pragma once

#include <algorithm>
#include <unordered_map>
#include <vector>

#include "os/loop.hpp"

namespace tickrec::recorder {

// The last inventory that named each hold or session, for the most recent of them. A gateway that
// has restarted needs to hear again only of those that it heard of after it last saved its index.
template <typename Id>
class Told {
 public:
  // A listing begins with this inventory.
  void start_over(uint64_t sequence) {
    last_.clear();
    whole_after_ = sequence;
  }

  void note(const Id& id, uint64_t sequence, os::Time now) {
    last_[id] = {sequence, now};
    if (last_.size() <= kMost) return;
    std::vector<uint64_t> sequences;
    for (const auto& entry : last_) sequences.push_back(entry.second.sequence);
    std::ranges::nth_element(sequences, sequences.begin() + kMost / 2);
    whole_after_ = std::max(whole_after_, sequences[kMost / 2]);
    std::erase_if(last_, [&](const auto& entry) { return entry.second.sequence <= whole_after_; });
  }

  bool knows_all_after(uint64_t sequence) const { return sequence >= whole_after_; }
  // Those that were named after that inventory, or since that time.
  std::vector<Id> after(uint64_t sequence, os::Time time) const {
    std::vector<Id> ids;
    for (const auto& [id, last] : last_) {
      if (last.sequence > sequence || last.time >= time) ids.push_back(id);
    }
    return ids;
  }

 private:
  // A gateway saves every few seconds. This takes about a megabyte.
  static constexpr size_t kMost = 16'000;

  struct Last {
    uint64_t sequence = 0;
    os::Time time;
  };

  std::unordered_map<Id, Last> last_;
  uint64_t whole_after_ = 0;
};

}  // namespace tickrec::recorder
