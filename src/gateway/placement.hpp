#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "gateway/index.hpp"
#include "os/host.hpp"

namespace tickrec::gateway {

// Chooses the recorders for a session.
//
// Rooms on one map share most of their chunks, and a recorder stores equal chunks once. So each map
// has a stretch of the ring, as long as its part of the live rooms, and its rooms go to the least
// loaded recorders there. A few recorders from anywhere compete at a handicap, so that a stretch
// cannot become a hot spot. The cost of a choice does not grow with the fleet.
class Placement {
 public:
  Placement(os::Host& host, const Index& index) : host_(host), index_(index) {}

  // Fewer than were asked for, if there are too few machines.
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
  std::vector<Candidate> candidates(const protocol::Place& request, bool whole_ring);
  std::vector<const Recorder*> choose(std::vector<Candidate> candidates, size_t count) const;

  os::Host& host_;
  const Index& index_;
  std::deque<Recent> recent_;
  os::Time next_census_;
  std::map<RecorderId, unsigned> streams_by_recorder_;
  std::map<std::string, unsigned> streams_by_map_;
  unsigned streams_ = 0;
};

}  // namespace tickrec::gateway
