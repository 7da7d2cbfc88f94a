#pragma once

#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "gateway/index/index.hpp"
#include "os/host.hpp"

namespace tickrec::gateway {

// Chooses the recorders for a session.
//
// Rooms on one map share most of their chunks, and a recorder stores equal chunks once. So each
// map has its own list of recorders, the same on every gateway: short runs of the ring, at places
// that its name hashes to. The more rooms a map has, the more of its list is used. A room goes to
// the least loaded few of those, with a preference for those that already stream the map. The cost
// of a choice does not grow with the fleet. journal/placement.md compares the alternatives.
class Placement {
 public:
  Placement(os::Host& host, const Index& index) : host_(host), index_(index) {}

  // Fewer than were asked for, if there are too few machines. Throws kUnavailable if no
  // recorder is up.
  protocol::Place::Reply place(const protocol::Place& request);

 private:
  struct Candidate;
  // A choice that the inventories may not show yet.
  struct Recent {
    os::Time when;
    SessionId session;
    size_t map;
  };
  struct Zone {
    std::vector<RecorderId> with_room;
    std::vector<RecorderId> full;
  };

  // Whether the session already has its recorders.
  bool wants_spares(const protocol::Place& request) const;
  protocol::Place::Reply find(const protocol::Place& request) const;
  std::vector<const protocol::RecorderInfo*> full_recorders() const;
  void take_census();
  void count_stream(size_t map);
  double average_load() const;
  std::vector<const Recorder*> draw_from_list(const protocol::Place& request);
  std::vector<const Recorder*> draw_from_fleet();
  double cost_of(const Recorder& recorder, size_t map, bool as_spare) const;
  std::vector<Candidate> rank(const std::vector<const Recorder*>& recorders,
                              const protocol::Place& request) const;
  std::vector<const Recorder*> choose(const std::vector<Candidate>& candidates, size_t count) const;

  os::Host& host_;
  const Index& index_;
  std::unordered_map<RecorderId, std::vector<Recent>> recent_;
  os::Time next_census_;
  std::map<std::string, Zone> zones_;
  std::unordered_map<size_t, unsigned> streams_by_map_;
  unsigned streams_ = 0;
};

}  // namespace tickrec::gateway
