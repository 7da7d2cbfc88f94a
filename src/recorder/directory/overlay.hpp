#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "os/scope.hpp"
#include "protocol/rpc.hpp"
#include "recorder/directory/roster.hpp"

namespace tickrec::recorder {

// The few other recorders that this one keeps connections to, and the way to any key through them.
//
// The links are the next few on the ring, and the roster's landmarks. A thousand recorders have
// about 22 each, and any key is about three hops away. Gossip keeps the links warm, finds the
// silent ones, and brings the roster up to date.
//
// Seeds are for a first contact (rule 37). A recorder calls one at a time until one answers, and
// after that ever more rarely as the fleet grows.
class Overlay {
 public:
  // In a fleet no larger than `small_fleet`, all are linked. `seeds` lead to the first others.
  Overlay(os::Host& host, Roster& roster, std::vector<os::Address> seeds, size_t small_fleet);

  struct Link {
    os::Address address;
    bool silent = false;
    bool calling = false;
    std::optional<uint32_t> streams;  // Set once it has answered.
    uint64_t roster_stamp = 0;
  };
  // By their distance ahead on the ring.
  const std::map<Key, Link>& links();
  bool is_small() const { return roster_.size() <= small_fleet_; }
  // Since the start, it has made sure of who follows it on the ring.
  bool is_placed() const { return placed_; }
  bool is_silent(const os::Address& address);
  // Its settings name it, or another's do, perhaps by another name.
  bool is_seed() const { return is_seed_; }
  // The seed that it has last called, or will call first. Empty if it has none, or is sparing them.
  const os::Address& contact() const { return contact_; }
  // After a call has failed. That may be the fault of a later hop, so the link is tested first.
  void doubt(const os::Address& address);

  // The link that is closest to `key` and not past it. Nothing, if this recorder owns the key.
  std::optional<os::Address> next_hop(Key key, const std::set<os::Address>& avoid = {});
  // Passes a request with a Route on, round links that fail, until its owner answers it `here`.
  // The reply is empty if the request's time runs out.
  template <typename Request>
  os::Task<typename Request::Reply> route(
      Request request, std::function<os::Task<typename Request::Reply>(Request)> here);

  protocol::Gossip::Reply answer(const protocol::Gossip& gossip);
  // Calls them now, and as seeds until they have answered.
  void meet(const std::vector<os::Address>& addresses);
  // Whether it hears enough of the others to have been told of every zone.
  bool knows_all_zones(unsigned copies);
  // After the roster was changed from outside.
  void wake() { woken_.notify(); }

  // A route never gets longer, so only rosters that disagree about an address could need more.
  static constexpr uint32_t kMostHops = 16;

 private:
  Link* find(const os::Address& address);
  os::Task<> keep_in_touch();
  void call(Link& link);
  void call_next(Key& cursor, bool silent);
  bool meet_someone();
  os::Task<> keep_calling_seeds();
  bool is_list_long() const;
  os::Duration time_between_seeds() const;
  os::Task<> call_seed(os::Address seed);
  os::Task<> gossip(os::Address to, bool to_seed = false);

  os::Host& host_;
  Roster& roster_;
  std::deque<os::Address> unmet_seeds_;  // The next to be called is first.
  const os::Duration first_seed_pause_;
  os::Address contact_;
  bool is_seed_ = false;
  bool has_met_seed_ = false;
  unsigned seeds_being_called_ = 0;
  const size_t small_fleet_;
  std::map<Key, Link> links_;
  uint64_t linked_at_change_ = 0;
  const uint64_t boot_;
  os::Address greeted_leader_;
  bool placed_ = false;
  os::Signal woken_;
  os::Scope tasks_;
};

// What a hop may use of the time that is left, so that its answer still gets back.
inline uint32_t time_for_next_hop_ms(os::Duration left) {
  return std::max<int64_t>(0, left / std::chrono::milliseconds(1)) * 7 / 8;
}

template <typename Request>
os::Task<typename Request::Reply> Overlay::route(
    Request request, std::function<os::Task<typename Request::Reply>(Request)> here) {
  protocol::Route& route = *request.mutable_route();
  const os::Time deadline = host_.loop.now() + std::chrono::milliseconds(route.time_ms());
  route.set_hops(route.hops() + 1);
  for (std::set<os::Address> failed; host_.loop.now() < deadline && route.hops() <= kMostHops;) {
    const os::Duration left = deadline - host_.loop.now();
    route.set_time_ms(time_for_next_hop_ms(left));
    const std::optional<os::Address> hop = next_hop(route.key(), failed);
    if (!hop) co_return co_await here(std::move(request));
    auto reply = co_await os::attempt(protocol::call(host_, *hop, request, left));
    if (reply) co_return std::move(*reply);
    doubt(*hop);
    failed.insert(*hop);
  }
  co_return typename Request::Reply();
}

}  // namespace tickrec::recorder
