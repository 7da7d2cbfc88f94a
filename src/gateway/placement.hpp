#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "gateway/index.hpp"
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

  // Fewer than were asked for, if there are too few machines. Throws kUnavailable if none.
  protocol::Place::Reply place(const protocol::Place& request);

 private:
  struct Candidate;
  // A choice that the inventories may not show yet.
  struct Recent {
    os::Time when;
    SessionId session;
    std::string map;
    RecorderId recorder;
  };

  void take_census();
  void count_stream(const RecorderId& recorder, const std::string& map);
  double average_load() const;
  std::vector<const Recorder*> draw_from_list(const protocol::Place& request);
  std::vector<Candidate> rank(const std::vector<const Recorder*>& recorders,
                              const protocol::Place& request);
  std::vector<const Recorder*> choose(const std::vector<Candidate>& candidates, size_t count) const;

  os::Host& host_;
  const Index& index_;
  std::deque<Recent> recent_;
  os::Time next_census_;
  std::map<RecorderId, unsigned> streams_by_recorder_;
  std::map<std::string, unsigned> streams_by_map_;
  std::set<std::pair<RecorderId, size_t>> has_map_;  // By the hash of its name.
  unsigned streams_ = 0;
};

}  // namespace tickrec::gateway
