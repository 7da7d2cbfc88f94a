#pragma once

#include <map>
#include <vector>

#include "recorder/directory/surveyor.hpp"

namespace tickrec::recorder {

// Chooses the recorders for a session.
//
// Rooms on one map share most of their chunks, and a recorder stores equal chunks once. So each map
// has its own list of places on the ring. The recorder at such a place asks the next few for their
// load, and chooses among them. If they are busy or full, the room goes on down the
// list. If that takes too long, it goes to the least loaded of a few from all over the ring.
// Large recorders have room for every map, and keep no map together.
// journal/directory.md compares the alternatives.
class Placer {
 public:
  using Load = protocol::GetLoad::Reply;
  // Whether it is of a recorder that has yet to be admitted (rule 30).
  using IsStranger = std::function<bool(const Load&)>;

  Placer(os::Host& host, const Roster& roster, Overlay& overlay, Surveyor& surveyor,
         std::function<Load()> own_load, IsStranger is_stranger, unsigned copies)
      : host_(host),
        roster_(roster),
        overlay_(overlay),
        surveyor_(surveyor),
        own_load_(std::move(own_load)),
        is_stranger_(std::move(is_stranger)),
        copies_(copies),
        started_(host.loop.now()),
        heard_(host.loop),
        tasks_(host.loop) {}

  // Throws kUnavailable if this recorder knows or hears too few others.
  os::Task<protocol::Place::Reply> place(protocol::Place request);
  os::Task<protocol::PlaceNear::Reply> place_near(protocol::PlaceNear request);

  // Of the recorders that take rooms, by gossip that may be a minute old.
  double usual_streams();
  // The same, as a few of them say now.
  os::Task<double> sample_usual_streams();

 private:
  // What is known of a nearby recorder.
  struct Nearby {
    std::optional<Load> load;
    os::Time asked = os::Time::min();
    bool asking = false;
    // Rooms that were sent there, and that its load may not show yet: the map and the time.
    std::map<uint64_t, std::pair<uint64_t, os::Time>> sent;
  };

  void require_roster() const;
  std::vector<os::Address> first_few(const std::vector<const protocol::Member*>& members,
                                     const protocol::Place& request) const;
  std::vector<os::Address> nearby(const protocol::Place& request) const;
  std::vector<os::Address> draw_afar(const protocol::Place& request);
  os::Task<std::vector<protocol::RecorderInfo>> find_roomiest(protocol::Place request);
  os::Task<> survey_room();
  os::Task<> learn_loads(std::vector<os::Address> addresses, os::Duration life);
  os::Task<> ask(os::Address address);
  os::Task<protocol::PlaceNear::Reply> place_here(protocol::PlaceNear request);
  os::Task<protocol::PlaceNear::Reply> place_among(std::vector<os::Address> addresses,
                                                   const protocol::Place& room, bool however_busy);

  os::Host& host_;
  const Roster& roster_;
  Overlay& overlay_;
  Surveyor& surveyor_;
  std::function<Load()> own_load_;
  IsStranger is_stranger_;
  const unsigned copies_;
  const os::Time started_;
  std::map<os::Address, Nearby> nearby_;
  protocol::Findings room_;
  os::Time room_surveyed_ = os::Time::min();  // Never, while that is under way.
  os::Signal heard_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
