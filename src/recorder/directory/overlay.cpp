#include "recorder/directory/overlay.hpp"

#include <algorithm>

#include "protocol/known_zones.hpp"
#include "protocol/spread.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// Each of up to 50 links then has a call before its connection is closed as idle.
constexpr os::Duration kCalmPeriod = 2s;
// Until each new link has been called.
constexpr os::Duration kQuickPeriod = 100ms;
constexpr os::Duration kGossipTimeout = 1s;
// Until one answers. A longer list is a larger fleet's, which may all be starting.
constexpr os::Duration kFirstSeedPause = 250ms;
constexpr size_t kFewSeeds = 8;
constexpr os::Duration kLongestSeedPause = 8s;  // Or, if longer, so many first pauses:
constexpr int kMostFirstPauses = 24;
// Once there is a roster, seeds are called only in case they lead to another part of the cluster.
// All other recorders together then make about one such call in this time,
constexpr os::Duration kFleetsSeedPeriod = 1s;
// and none makes more than one in this.
constexpr os::Duration kShortestSeedPeriod = 32s;

}  // namespace

Overlay::Overlay(os::Host& host, Roster& roster, std::vector<os::Address> seeds, size_t small_fleet)
    : host_(host),
      roster_(roster),
      unmet_seeds_(seeds.begin(), seeds.end()),
      first_seed_pause_(kFirstSeedPause * std::max<size_t>(1, seeds.size() / kFewSeeds)),
      small_fleet_(small_fleet),
      boot_(host.random()),
      woken_(host.loop),
      tasks_(host.loop) {
  // A seed starts with the next on the list. So all are led to the one that was up first, and the
  // recorders that call different seeds form one ring.
  auto first = std::ranges::find(unmet_seeds_, roster.self().recorder().address());
  is_seed_ = first != unmet_seeds_.end();
  if (is_seed_) {
    first = unmet_seeds_.erase(first);
  } else if (!unmet_seeds_.empty()) {
    first = std::next(unmet_seeds_.begin(), host.random.below(unmet_seeds_.size()));
  }
  std::ranges::rotate(unmet_seeds_, first);
  if (!unmet_seeds_.empty() && (is_seed_ || !is_list_long())) contact_ = unmet_seeds_.front();
  tasks_.spawn(keep_in_touch());
  tasks_.spawn(keep_calling_seeds());
}

const std::map<Key, Overlay::Link>& Overlay::links() {
  if (std::exchange(linked_at_change_, roster_.changes()) == roster_.changes()) return links_;
  std::map<Key, Link> before = std::exchange(links_, {});
  std::set<Key> distances = roster_.landmarks();
  const size_t followers = is_small() ? small_fleet_ : Roster::kFan - 1;
  for (auto next = std::next(roster_.ring().begin());
       next != roster_.ring().end() &&
       std::cmp_less_equal(std::distance(roster_.ring().begin(), next), followers);
       ++next)
    distances.insert(next->first);
  for (const Key distance : distances) {
    links_.insert(before.extract(distance));
    links_[distance].address = roster_.ring().at(distance).recorder().address();
  }
  return links_;
}

Overlay::Link* Overlay::find(const os::Address& address) {
  links();
  const auto link = links_.find(roster_.distance_to(address));
  return link == links_.end() ? nullptr : &link->second;
}

bool Overlay::is_silent(const os::Address& address) {
  const Link* link = find(address);
  return link != nullptr && link->silent;
}

void Overlay::doubt(const os::Address& address) {
  Link* link = find(address);
  if (link != nullptr && !link->silent) call(*link);
}

std::optional<os::Address> Overlay::next_hop(Key key, const std::set<os::Address>& avoid) {
  for (auto link = links().upper_bound(key - roster_.own_key()); link != links_.begin();) {
    --link;
    if (!link->second.silent && !avoid.contains(link->second.address)) return link->second.address;
  }
  return std::nullopt;
}

protocol::Gossip::Reply Overlay::answer(const protocol::Gossip& gossip) {
  if (gossip.to_seed()) is_seed_ = true;
  const uint64_t changes = roster_.changes();
  roster_.merge(gossip.self());
  if (roster_.changes() != changes) wake();
  Link* link = find(gossip.self().recorder().address());
  if (link != nullptr && link->silent) call(*link);
  protocol::Gossip::Reply reply;
  reply.set_roster_stamp(boot_ + roster_.changes());
  if (reply.roster_stamp() != gossip.roster_stamp())
    *reply.mutable_members() = gossip.whole() ? roster_.all() : roster_.for_afar();
  return reply;
}

void Overlay::meet(const std::vector<os::Address>& addresses) {
  for (const os::Address& address : addresses) {
    unmet_seeds_.push_back(address);
    tasks_.spawn(gossip(address));
  }
}

bool Overlay::knows_all_zones(unsigned copies) {
  protocol::Spread machines;
  machines.add(roster_.self().recorder());
  size_t staying = roster_.self().draining() ? 0 : 1;
  size_t staying_heard = staying;
  for (const auto& [distance, link] : links()) {
    const protocol::Member& member = roster_.ring().at(distance);
    const bool heard = link.streams && !link.silent;
    if (heard) machines.add(member.recorder());
    staying += member.draining() ? 0 : 1;
    staying_heard += heard && !member.draining() ? 1 : 0;
  }
  return protocol::knows_all_zones(machines.machines(), staying_heard, staying, copies);
}

os::Task<> Overlay::keep_in_touch() {
  Key cursor = host_.random();
  Key silent_cursor = 0;
  os::Time next_round = host_.loop.now();
  for (;;) {
    if (host_.loop.now() >= next_round) {
      next_round = host_.loop.now() + kCalmPeriod;
      call_next(cursor, false);
      call_next(silent_cursor, true);
    }
    if (meet_someone()) {
      co_await os::sleep(host_.loop, is_small() ? 0s : kQuickPeriod);
    } else {
      co_await woken_.wait_until(next_round);
    }
  }
}

os::Task<> Overlay::keep_calling_seeds() {
  protocol::Backoff slow_seeds(2 * first_seed_pause_,
                               std::max(kLongestSeedPause, kMostFirstPauses * first_seed_pause_));
  // Each seed of 10,000 machines needs two seconds for its callers' handshakes.
  if (is_list_long() && !is_seed_ && links().empty())
    co_await os::sleep(host_.loop, host_.random.up_to(2 * first_seed_pause_));
  for (os::Time called = os::Time::min();;) {
    // One that is on the roster is in this part of the cluster.
    std::erase_if(unmet_seeds_, [&](const os::Address& seed) {
      return roster_.ring().contains(roster_.distance_to(seed));
    });
    const bool is_alone = links().empty() || (is_seed_ && !has_met_seed_);
    if (unmet_seeds_.empty() || (!is_alone && host_.loop.now() < called + time_between_seeds())) {
      co_await os::sleep(host_.loop, kCalmPeriod);
      continue;
    }
    called = host_.loop.now();
    contact_ = unmet_seeds_.front();
    std::ranges::rotate(unmet_seeds_, std::next(unmet_seeds_.begin()));
    tasks_.spawn(call_seed(contact_));
    co_await os::sleep(host_.loop, first_seed_pause_);
    // A refusal costs a seed's machine little. Silence may mean that it has too many callers.
    const bool is_slow = seeds_being_called_ > 0;
    if (is_slow && is_list_long()) contact_.clear();
    if (is_slow) co_await os::sleep_until(host_.loop, called + slow_seeds.next(host_.random));
  }
}

bool Overlay::is_list_long() const { return first_seed_pause_ > kFirstSeedPause; }

os::Duration Overlay::time_between_seeds() const {
  const bool is_heard =
      std::ranges::any_of(links_, [](const auto& link) { return !link.second.silent; });
  if (is_seed_ || !is_heard) return kShortestSeedPeriod;
  return std::max<os::Duration>(kShortestSeedPeriod, kFleetsSeedPeriod * roster_.estimated_size());
}

os::Task<> Overlay::call_seed(os::Address seed) {
  ++seeds_being_called_;
  co_await gossip(std::move(seed), true);
  --seeds_being_called_;
}

// The nearest follower comes first, since it leads to any that are nearer still. The one behind is
// called too, or it would not learn of this one for a while.
bool Overlay::meet_someone() {
  links();
  const auto is_new = [](const auto& entry) {
    return !entry.second.streams && !entry.second.silent && !entry.second.calling;
  };
  const auto link = std::ranges::find_if(links_, is_new);
  const os::Address& leader = roster_.ring().rbegin()->second.recorder().address();
  if (placed_ && !is_small() && std::exchange(greeted_leader_, leader) != leader) {
    tasks_.spawn(gossip(leader));
    return true;
  }
  // Until it has found its place, the other links are a seed's, and so those of all its callers.
  const auto nearest =
      std::ranges::find_if(links_, [](const auto& any) { return !any.second.silent; });
  if (!placed_ && !is_small() && link != nearest) return link != links_.end();
  if (link != links_.end()) call(link->second);
  return link != links_.end();
}

void Overlay::call(Link& link) {
  if (!std::exchange(link.calling, true)) tasks_.spawn(gossip(link.address));
}

void Overlay::call_next(Key& cursor, bool silent) {
  for (size_t left = links().size(); left > 0; --left) {
    auto next = links_.upper_bound(cursor);
    if (next == links_.end()) next = links_.begin();
    cursor = next->first;
    if (next->second.silent == silent && !next->second.calling) return call(next->second);
  }
}

os::Task<> Overlay::gossip(os::Address to, bool to_seed) {
  protocol::Gossip request;
  request.set_to_seed(to_seed);
  *request.mutable_self() = roster_.self();
  request.set_whole(!placed_ || roster_.distance_to(to) <= roster_.known_distance());
  if (const Link* link = find(to)) request.set_roster_stamp(link->roster_stamp);
  auto reply = co_await os::attempt(protocol::call(host_, to, request, kGossipTimeout));
  if (reply) {
    // It may have called itself by another name.
    const bool is_another = !reply->members().empty() &&
                            reply->members(0).recorder().id() != roster_.self().recorder().id();
    if (std::erase(unmet_seeds_, to) > 0 && is_another) has_met_seed_ = true;
    const uint64_t changes = roster_.changes();
    roster_.merge(reply->members());
    if (roster_.changes() != changes) wake();
  }
  if (Link* link = find(to)) {
    link->calling = false;
    link->silent = !reply;
    if (reply) link->streams = reply->streams();
    if (reply) link->roster_stamp = reply->roster_stamp();
  }
  // The first follower that answers has named those behind it, and none of them is nearer.
  const auto first =
      std::ranges::find_if(links_, [](const auto& entry) { return !entry.second.silent; });
  if (first != links_.end() && first->second.streams && !std::exchange(placed_, true)) wake();
}

}  // namespace tickrec::recorder
