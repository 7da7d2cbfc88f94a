#pragma once

#include <cstdint>
#include <map>

#include "state/types/both.hpp"

namespace tickrec::types {

// When the numbers of a server's stacks that have no partner in the other build were seen to
// change. Only that tells state from a constant. Times count the steps that were looked at, from 1.
class NumberChanges {
 public:
  using Key = std::pair<uint64_t, uint64_t>;
  struct Seen {
    uint64_t value = 0;
    uint64_t at = 0;
    uint64_t changed_at = 0;     // The last look that found another value than the one before,
    uint64_t changed_after = 0;  // and that one.
    uint64_t known_since = 0;    // From this look on it was seen in every step, with this value.
  };

  void begin_step() { ++now_; }
  // It may be repeated within a step.
  const Seen& look(Side side, Key key, uint64_t value) {
    const auto [entry, is_new] = seen_[side].try_emplace(key);
    Seen& seen = entry->second;
    if (seen.at == now_) return seen;
    const bool has_changed = !is_new && seen.value != value;
    if (is_new || has_changed || seen.at + 1 != now_) seen.known_since = now_;
    if (has_changed) seen.changed_after = seen.at, seen.changed_at = now_;
    seen.value = value;
    seen.at = now_;
    return seen;
  }
  void forget(Side side, Key key) { seen_[side].erase(key); }

  bool has_just_changed(const Seen& seen) const { return seen.changed_at == now_; }
  // Whether `other` may have got the same value in the same step.
  static bool may_be_one(const Seen& changed, const Seen& other) {
    return other.value == changed.value && other.known_since > changed.changed_after;
  }

 private:
  Both<std::map<Key, Seen>> seen_;
  uint64_t now_ = 0;
};

}  // namespace tickrec::types
