#pragma once

#include <deque>
#include <string>

#include "os/loop.hpp"
#include "os/network.hpp"
#include "protocol/known_zones.hpp"
#include "protocol/spread.hpp"

namespace tickrec::protocol {

// A recorder that might take a hold.
struct Candidate {
  enum class State : uint8_t { kUntried, kAsked, kStalled, kHeld, kFull, kFailed, kMoved };
  RecorderInfo info;
  State state = State::kUntried;
  os::Time asked_at;
  os::Time retry_at = os::kNever;  // Of one that has failed.
  unsigned failures = 0;
  bool was_overloaded = false;  // It last failed by being busy or late, and did not just refuse.
  bool is_hedged = false;       // It is still asked, but another is too.
  double part_sent = 0;         // Of the bytes that it lacked.

  // Until a recorder has answered, its address may be all that is known.
  bool is_unknown() const { return info.machine().empty(); }
  const std::string& machine() const { return is_unknown() ? info.address() : info.machine(); }
};

// The recorders that one hold's maker knows of, and which of them make enough copies (rule 8).
class Candidates {
 public:
  using State = Candidate::State;

  Candidates(unsigned copies, KnownZones zones) : copies_(copies), zones_(std::move(zones)) {}

  // Adds it last, unless its address is known. References to the others stay valid.
  void learn(const RecorderInfo& info);
  // Takes what an untried one says of itself.
  void correct(const os::Address& address, const RecorderInfo& info);
  // Gives up each address whose recorder has answered at another, or is now beside a holder.
  void drop_moved();
  void learn_of_zone(const std::string& zone) { zones_.names.insert(zone); }
  void learn_zones(const Place::Reply& placement) { zones_.learn(placement); }
  // For zones that are far apart. A spare in a third would need a base sent across, and a site that
  // is lost is silent, so that takes a second or more. Repair adds the third later.
  void settle_for_two_zones() { settles_for_two_zones_ = true; }
  const std::deque<Candidate>& all() const { return candidates_; }
  std::deque<Candidate>& all() { return candidates_; }

  // Of those in any of these states. It lasts only until one of them answers.
  Spread spread(std::initializer_list<State> states) const;
  bool is_enough(const Spread& covered) const;
  bool suffice(std::initializer_list<State> states) const { return is_enough(spread(states)); }
  // From 0 to 1, over the copies that have come furthest.
  double part_sent() const;
  // As many as are within reach, and at least two if there are two.
  size_t zones_needed() const;
  // The first untried one on a new machine, and in a new zone if one is still needed. May be null.
  Candidate* best_addition(const Spread& covered);

 private:
  size_t fewest_zones() const;
  int losses_in(const std::string& zone) const;

  unsigned copies_;
  KnownZones zones_;
  bool settles_for_two_zones_ = false;
  std::deque<Candidate> candidates_;
};

}  // namespace tickrec::protocol
