#include "recorder/directory/roster.hpp"

#include <xxhash.h>

#include "recorder/store/neighbours.hpp"

namespace tickrec::recorder {
namespace {

using protocol::Member;

// Those behind. They are how a recorder that asks this one learns of nearer followers.
constexpr size_t kLeaders = 8;
constexpr size_t kMostZones = 16;
// One that an old disk brings back after this is found silent, and forgotten again.
constexpr os::Duration kGoneMemory = std::chrono::hours(1);
constexpr Key kLongestStride = UINT64_MAX / Roster::kFan + 1;

// Of two lines for one address, the greater wins.
auto rank(const Member& member) {
  const protocol::RecorderInfo& info = member.recorder();
  return std::tuple(member.version(), member.gone(), member.draining(), BytesView(info.id()),
                    BytesView(info.zone()), BytesView(info.machine()));
}

// The farthest at or before `distance`, which is not 0.
Key landmark_before(Key distance) {
  Key stride = kLongestStride;
  while (stride > distance) stride /= Roster::kFan;
  return stride == 0 ? distance : distance / stride * stride;
}

bool counts_for_zone(const Member& member) {
  return !member.draining() && !member.recorder().zone().empty();
}

}  // namespace

Key key_of(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

Roster::Roster(const os::Loop& clock, const protocol::RecorderInfo& self)
    : clock_(clock), own_key_(key_of(self.address())) {
  *ring_[0].mutable_recorder() = self;
  ring_[0].set_version(1);
  prune();
}

void Roster::merge(const Members& members) {
  const uint64_t before = changes_;
  for (const Member& member : members) take(member);
  if (changes_ != before) prune();
}

void Roster::merge(const Member& member) {
  const uint64_t before = changes_;
  take(member);
  if (changes_ != before) prune();
}

void Roster::expect(const protocol::RecorderInfo& recorder) {
  Member member;
  *member.mutable_recorder() = recorder;
  if (find(distance_to(recorder.address())) == nullptr) merge(member);
}

void Roster::forget(const os::Address& address) {
  const Member* known = find(distance_to(address));
  if (known == nullptr) return;
  Member member = *known;
  member.set_gone(true);
  merge(member);
}

void Roster::note_drained(const os::Address& address) {
  const Member* known = find(distance_to(address));
  if (known == nullptr) return;
  Member member = *known;
  member.set_draining(true);
  merge(member);
}

std::vector<os::Address> Roster::former_addresses() const {
  std::vector<os::Address> addresses;
  for (const auto& [distance, gone] : gone_) {
    const protocol::RecorderInfo& recorder = gone.member.recorder();
    if (recorder.id() == self().recorder().id()) addresses.push_back(recorder.address());
  }
  return addresses;
}

void Roster::describe_self(const protocol::RecorderInfo& info, bool draining) {
  if (info.id() == self().recorder().id() && draining == self().draining()) return;
  *ring_[0].mutable_recorder() = info;
  ring_[0].set_draining(draining);
  ring_[0].set_version(self().version() + 1);
  ++changes_;
  prune();
}

const Member* Roster::find(Key distance) const {
  if (const auto member = ring_.find(distance); member != ring_.end()) return &member->second;
  const auto gone = gone_.find(distance);
  return gone == gone_.end() ? nullptr : &gone->second.member;
}

// A recorder has the last word on its own address, and on where its id is.
void Roster::take(const Member& member) {
  const Key distance = distance_to(member.recorder().address());
  const Member* known = find(distance);
  const bool has_moved = member.recorder().id() == self().recorder().id() && distance != 0;
  if (known != nullptr ? rank(member) <= rank(*known) : !is_wanted(distance, member)) return;
  ++changes_;
  if (distance == 0) return ring_[0].set_version(member.version() + 1);
  ring_.erase(distance);
  gone_.erase(distance);
  if (member.gone() || has_moved) {
    (gone_[distance] = {member, clock_.now()}).member.set_gone(true);
  } else {
    ring_[distance] = member;
  }
}

bool Roster::is_wanted(Key distance, const Member& member) const {
  if (member.gone() || member.recorder().address().empty()) return false;
  if (distance <= known_distance_ || distance >= first_leader_) return true;
  if (std::prev(ring_.lower_bound(distance))->first < landmark_before(distance)) return true;
  if (!counts_for_zone(member)) return false;
  const auto first = first_of_zone_.find(member.recorder().zone());
  return first == first_of_zone_.end() ? first_of_zone_.size() < kMostZones
                                       : distance <= first->second;
}

void Roster::forget_disowned_that_are_met() {
  const auto is_met = [this](const Member& disowned) {
    return std::ranges::any_of(ring_, [&](const auto& entry) {
      const protocol::RecorderInfo& other = entry.second.recorder();
      const Bytes& id = disowned.recorder().id();
      return !is_disowned(other.address()) &&
             (other.id() == id || other.id() == fenced_id(id, other.address()));
    });
  };
  std::erase_if(ring_, [&](const auto& entry) {
    if (!is_disowned(entry.second.recorder().address()) || !is_met(entry.second)) return false;
    (gone_[entry.first] = {entry.second, clock_.now()}).member.set_gone(true);
    return true;
  });
}

void Roster::prune() {
  std::erase_if(gone_,
                [&](const auto& gone) { return clock_.now() - gone.second.since > kGoneMemory; });
  forget_disowned_that_are_met();
  const bool knows_all = size() <= kFollowers + kLeaders;
  known_distance_ = knows_all ? UINT64_MAX : std::next(ring_.begin(), kFollowers)->first;
  first_leader_ = knows_all ? 0 : std::prev(ring_.end(), kLeaders)->first;
  first_of_zone_.clear();
  for (const auto& [distance, member] : ring_) {
    if (counts_for_zone(member) && first_of_zone_.size() < kMostZones)
      first_of_zone_.try_emplace(member.recorder().zone(), distance);
  }
  for (auto entry = ring_.begin(); entry != ring_.end();)
    entry = is_wanted(entry->first, entry->second) ? std::next(entry) : ring_.erase(entry);
}

Roster::Members Roster::all() const {
  Members members;
  for (const auto& [distance, member] : ring_) *members.Add() = member;
  for (const auto& [distance, gone] : gone_) *members.Add() = gone.member;
  return members;
}

Roster::Members Roster::for_afar() const {
  Members members;
  *members.Add() = self();
  for (auto leader = ring_.lower_bound(first_leader_); leader != ring_.end(); ++leader)
    *members.Add() = leader->second;
  for (const auto& [zone, distance] : first_of_zone_) *members.Add() = ring_.at(distance);
  // A follower takes the place of a landmark that is gone.
  if (size() > 1) *members.Add() = std::next(ring_.begin())->second;
  for (const auto& [distance, gone] : gone_) *members.Add() = gone.member;
  return members;
}

std::set<Key> Roster::landmarks() const {
  std::set<Key> distances;
  for (auto entry = std::next(ring_.begin()); entry != ring_.end(); ++entry) {
    if (std::prev(entry)->first < landmark_before(entry->first)) distances.insert(entry->first);
  }
  return distances;
}

size_t Roster::estimated_size() const {
  if (known_distance_ == UINT64_MAX) return size();
  return std::max<size_t>(size(), UINT64_MAX / (known_distance_ / kFollowers + 1));
}

std::set<std::string> Roster::zones() const {
  std::set<std::string> zones;
  for (const auto& [zone, distance] : first_of_zone_) zones.insert(zone);
  return zones;
}

}  // namespace tickrec::recorder
