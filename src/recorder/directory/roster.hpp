#pragma once

#include <map>
#include <set>
#include <vector>

#include "os/network.hpp"
#include "protocol/directory.pb.h"

namespace tickrec::recorder {

// A place on the ring, which wraps round.
using Key = uint64_t;
Key key_of(std::string_view name);

// The other recorders that one needs to know, up or not. All are in a ring by the hash of their
// addresses, so one with a new disk keeps its place.
//
// It keeps the next few and the last few, the first of each zone, and the first at each landmark:
// eighths of the ring, eighths of the first eighth, and so on. That is all of a fleet of 32, and
// about 45 of a thousand. Told of more, it keeps the nearest, so rosters converge by gossip.
class Roster {
 public:
  using Members = google::protobuf::RepeatedPtrField<protocol::Member>;
  // By their distance ahead. The recorder itself is at 0.
  using Ring = std::map<Key, protocol::Member>;

  // Twice the fan would save half a hop at a thousand recorders, for 60% more connections.
  static constexpr size_t kFan = 8;
  // A survey can get past this many silent recorders in a row.
  static constexpr size_t kFollowers = 24;

  Roster(const os::Loop& clock, const protocol::RecorderInfo& self);

  void merge(const Members& members);
  void merge(const protocol::Member& member);
  // Adds one that a gateway has named, unless anything is known of its address.
  void expect(const protocol::RecorderInfo& recorder);
  void forget(const os::Address& address);
  // For one that is silent, and cannot say so itself.
  void note_drained(const os::Address& address);
  // Where else its id has been seen.
  std::vector<os::Address> former_addresses() const;
  void describe_self(const protocol::RecorderInfo& info, bool draining);

  // With those that are lately gone.
  Members all() const;
  // Without the followers and landmarks, which are of no use to a recorder that is far behind.
  Members for_afar() const;
  const Ring& ring() const { return ring_; }
  size_t size() const { return ring_.size(); }
  bool has(const os::Address& address) const {
    const auto found = ring_.find(distance_to(address));
    return found != ring_.end() && found->second.recorder().address() == address;
  }
  const protocol::Member& self() const { return ring_.begin()->second; }
  Key own_key() const { return own_key_; }
  Key distance_to(const os::Address& address) const { return key_of(address) - own_key_; }

  // The distances of the first at each landmark.
  std::set<Key> landmarks() const;
  // As far as this, every recorder is known.
  Key known_distance() const { return known_distance_; }
  // Of the whole fleet, give or take a fifth.
  size_t estimated_size() const;
  // Those that have a recorder which is not being drained.
  std::set<std::string> zones() const;
  // It grows with every change.
  uint64_t changes() const { return changes_; }

 private:
  struct Gone {
    protocol::Member member;
    os::Time since;
  };

  const protocol::Member* find(Key distance) const;
  void take(const protocol::Member& member);
  bool is_wanted(Key distance, const protocol::Member& member) const;
  void forget_disowned_that_are_met();
  void prune();

  const os::Loop& clock_;
  const Key own_key_;
  Ring ring_;
  std::map<Key, Gone> gone_;  // Kept for a while, so that the news of it spreads.
  std::map<std::string, Key> first_of_zone_;
  Key known_distance_ = UINT64_MAX;
  Key first_leader_ = 0;  // The distance of the farthest of those behind.
  uint64_t changes_ = 1;
};

}  // namespace tickrec::recorder
