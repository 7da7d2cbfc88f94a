#pragma once

#include <set>
#include <unordered_map>
#include <vector>

#include "base/ids.hpp"
#include "os/signal.hpp"

namespace tickrec::protocol {

// What the deliveries in progress to one recorder are sending, and have sent.
struct Traffic {
  explicit Traffic(os::Loop& loop) : landed(loop) {}

  // A message that failed counts too.
  bool has_carried(const ObjectId& id) const {
    return in_flight.contains(id) || landed_at.contains(id);
  }

  std::set<ObjectId> in_flight;
  uint64_t landings = 0;
  std::unordered_map<ObjectId, uint64_t> landed_at;  // `landings`, when each last arrived.
  os::Signal landed;
  std::string zone;  // As the recorder has said.
};

// Some missing objects that one message has undertaken to carry, until it is destroyed.
class Claim {
 public:
  // `asked_at` is the count of landings when the recorder was asked what it lacks.
  Claim(Traffic& traffic, uint64_t asked_at) : traffic_(traffic), asked_at_(asked_at) {}
  Claim(const Claim&) = delete;
  ~Claim() {
    if (ids_.empty()) return;
    ++traffic_.landings;
    for (const ObjectId& id : ids_) {
      traffic_.in_flight.erase(id);
      traffic_.landed_at[id] = traffic_.landings;
    }
    traffic_.landed.notify();
  }

  void offer(const ObjectId& id, size_t bytes) {
    const auto landing = traffic_.landed_at.find(id);
    if (landing != traffic_.landed_at.end() && landing->second > asked_at_) return;
    if (!traffic_.in_flight.insert(id).second) return;
    ids_.push_back(id);
    bytes_ += bytes;
  }
  // In place of the guesses so far.
  void set_bytes(size_t bytes) { bytes_ = bytes; }
  bool fills(size_t bytes) const { return bytes_ >= bytes || ids_.size() >= kMostObjects; }
  const std::vector<ObjectId>& ids() const { return ids_; }

 private:
  static constexpr size_t kMostObjects = 256;

  Traffic& traffic_;
  uint64_t asked_at_;
  std::vector<ObjectId> ids_;
  size_t bytes_ = 0;
};

}  // namespace tickrec::protocol
