#include "protocol/pacer.hpp"

#include <algorithm>

#include "protocol/fetcher.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kTurn = 50ms;
// A recorder that has frozen keeps its own turn, but holds up the others no longer than this.
constexpr os::Duration kLongestTurn = 200ms;
constexpr size_t kFewestBytes = 64 * limits::kKiB;
constexpr size_t kNarrowBytes = 256 * limits::kKiB;  // In a turn: about 40 Mbit/s.
constexpr size_t kMostBytes = 2 * limits::kMiB;
// A press that comes to a recorder finds a turn of each of its other rooms ahead of it.
constexpr size_t kMostSpreadBytes = 512 * limits::kKiB;
constexpr size_t kSlowTurns = 4;
// Lags are the worst of late, so the link is never taken to be quicker than this many times.
constexpr int kMostLagFactor = 8;
constexpr int kRestPerTurn = 7;
// If this machine's own link is wide, that between its sites probably is too.
constexpr size_t kFirstWideWindow = 4 * limits::kMiB;
constexpr size_t kMostWindow = Pacer::kMostLanes * kMostBytes;
// A path that carries this much holds up no upload to elsewhere.
constexpr size_t kWideWindow = limits::kMiB;
// After such a pause TCP starts slowly again, which says nothing of the link's width.
constexpr os::Duration kColdAfter = 1s;

}  // namespace

Pacer::Turn::Turn(Pacer& pacer, Urgency urgency, os::Address to, Role role)
    : pacer_(pacer),
      place_(pacer.places_.insert(pacer.places_.end(), {urgency, std::move(to), role})) {}

Pacer::Turn::~Turn() {
  pacer_.places_.erase(place_);
  pacer_.changed_.notify();
}

os::Task<> Pacer::Turn::wait() {
  while (place_->urgency != Urgency::kAwaited) {
    const os::Time free_at = pacer_.link_free_at(*place_);
    const bool is_free = free_at <= pacer_.loop_.now();
    if (is_free && pacer_.is_next_in_line(*place_)) break;
    co_await pacer_.changed_.wait_until(is_free ? os::kNever : free_at);
  }
  while (place_->role == Role::kHelper && !pacer_.has_free_lane(place_->to))
    co_await pacer_.changed_.wait();
  place_->lane = pacer_.emptiest_lane(place_->to);
  place_->started = pacer_.loop_.now();
  pacer_.changed_.notify();
}

void Pacer::hurry() {
  least_bytes_per_s_ = 0;
  end_rest();
}

void Pacer::stand_aside_for(os::Duration time) {
  const os::Time until = loop_.now() + time;
  if (std::exchange(stands_aside_until_, until) > until) changed_.notify();
}

void Pacer::end_rest() {
  if (std::exchange(rests_until_, os::Time::min()) > loop_.now()) changed_.notify();
}

void Pacer::rest_after(size_t bytes, os::Duration took) {
  const os::Duration slowest = os::Duration(os::Duration(1s).count() * bytes / least_bytes_per_s_);
  rests_until_ = loop_.now() + std::min(kRestPerTurn * took, slowest - took);
}

bool Pacer::is_far(const os::Address& to) const {
  const auto peer = peers_.find(to);
  return peer != peers_.end() && peer->second.is_timed && peer->second.round_trip > kFar;
}

bool Pacer::has_far_peer() const {
  return std::ranges::any_of(peers_, [this](const auto& peer) { return is_far(peer.first); });
}

size_t Pacer::window_to(const os::Address& to) const {
  const bool is_wide = has_near_peer_ && !link_is_narrow();
  return peers_.at(to).window.value_or(is_wide ? kFirstWideWindow : kNarrowBytes);
}

unsigned Pacer::lanes_to(const os::Address& to) const {
  return is_far(to) ? std::clamp<size_t>(window_to(to) / kFewestBytes, 1, kMostLanes) : 1;
}

bool Pacer::has_own_path(const os::Address& to) const {
  return is_far(to) && window_to(to) >= kWideWindow;
}

bool Pacer::has_free_lane(const os::Address& to) const {
  const auto is_in_use = [&](const Place& place) {
    return place.to == to && place.started != os::kNever;
  };
  return std::ranges::count_if(places_, is_in_use) < lanes_to(to);
}

unsigned Pacer::emptiest_lane(const os::Address& to) const {
  std::vector<unsigned> turns(lanes_to(to));
  for (const Place& place : places_) {
    if (place.to == to && place.started != os::kNever && place.lane < turns.size())
      ++turns[place.lane];
  }
  return std::ranges::min_element(turns) - turns.begin();
}

// A re-run is waiting for a shortcut, so its turns to different recorders go side by side. The link
// is then not idle while one recorder answers, and each turn shrinks to its share.
os::Time Pacer::link_free_at(const Place& place) const {
  os::Time free_at = std::max(rests_until_, stands_aside_until_);
  if (has_own_path(place.to)) return free_at;
  const bool is_for_a_rerun =
      place.urgency == Urgency::kShortcut || place.urgency == Urgency::kSplitPoints;
  for (const Place& other : places_) {
    if (other.started == os::kNever || (is_for_a_rerun && other.urgency == place.urgency) ||
        has_own_path(other.to) || (other.to == place.to && is_far(place.to)))
      continue;
    free_at = std::max(free_at, other.started + kLongestTurn);
  }
  return free_at;
}

bool Pacer::is_next_in_line(const Place& place) const {
  const Place* next = nullptr;
  for (const Place& other : places_) {
    const bool is_rival =
        other.to == place.to || !(has_own_path(other.to) || has_own_path(place.to));
    if (other.started == os::kNever && is_rival &&
        (next == nullptr || other.urgency < next->urgency) && has_free_lane(other.to))
      next = &other;
  }
  return next == &place;
}

size_t Pacer::message_bytes(const os::Address& to, Urgency urgency) const {
  if (!is_far(to)) return turn_bytes(urgency);
  // Its sender rests between turns, so it has only one on its way.
  if (spreading() && urgency != Urgency::kAwaited) return std::min(window_to(to), kMostSpreadBytes);
  return window_to(to) / lanes_to(to);
}

// Turns may be slow because of busy cores and disks, as when many upload at once. Short ones then
// leave room for others, but only delay an awaited upload, unless the link itself may be narrow.
size_t Pacer::turn_bytes(Urgency urgency) const {
  if (urgency == Urgency::kAwaited)
    return spreading() && has_been_wide_ ? kMostBytes : awaited_bytes_;
  return spreading() ? std::min(turn_bytes_, kMostSpreadBytes) : turn_bytes_;
}

void Pacer::probe() {
  turn_bytes_ = std::min(turn_bytes_, kNarrowBytes);
  awaited_bytes_ = std::min(awaited_bytes_, kNarrowBytes);
}

bool Pacer::is_slow_for(size_t bytes) const {
  return fitting_bytes_ < kMostBytes / 2 && bytes > kSlowTurns * fitting_bytes_;
}

uint64_t Pacer::delivered_to(const os::Address& to) const {
  const auto peer = peers_.find(to);
  return peer == peers_.end() ? 0 : peer->second.delivered;
}

// A call's own time can only show that a peer is near, since a near one may be busy.
void Pacer::note_round_trip(const os::Address& to, os::Duration round_trip) {
  if (round_trip == os::Duration()) return;
  peers_[to].is_timed = true;
  bound_round_trip(peers_[to], round_trip);
}

void Pacer::bound_round_trip(Peer& peer, os::Duration most) {
  peer.round_trip = std::min(peer.round_trip.value_or(most), most);
  has_near_peer_ = has_near_peer_ || most <= kFar;
}

// It shrinks only if the message met a queue, since its sender may have had little to send. A
// second round trip is no queue: TCP needs one while it grows, and a busy recorder takes as long.
void Pacer::fit_window(const os::Address& to, size_t bytes, os::Duration took, unsigned lane) {
  Peer& peer = peers_.at(to);
  const os::Duration allowed = 2 * peer.round_trip.value() + kTurn;
  const auto last_used = std::exchange(peer.lane_used.at(lane), loop_.now());
  const bool was_warm = last_used >= loop_.now() - took - kColdAfter;
  const size_t fitting = bytes * allowed.count() / std::max<os::Duration>(took, 1ms).count();
  if (fitting > window_to(to) || (was_warm && took > allowed))
    peer.window = std::clamp(fitting, kFewestBytes, kMostWindow);
}

void Pacer::measure(const os::Address& to, size_t bytes, os::Duration took, Company company,
                    os::Duration lag) {
  Peer& peer = peers_[to];
  // A short message says more about the round trip than about the link's width.
  if (bytes < kFewestBytes / 2) return bound_round_trip(peer, took);
  peer.delivered += bytes;
  const os::Duration sending = std::max<os::Duration>(took - peer.round_trip.value_or(0s), 1ms);
  if (spreading()) rest_after(bytes, is_far(to) ? sending : took);
  if (is_far(to)) {
    bytes += company.bytes;
    fit_window(to, bytes, took, company.lane);
    if (has_near_peer_) return;  // They tell of this machine's own link.
  }
  const auto in_a_turn = [&](os::Duration time) -> size_t {
    return bytes * kTurn.count() / time.count();
  };
  const size_t fitting = fitting_bytes_ =
      in_a_turn(std::max(sending - lag, sending / kMostLagFactor));
  has_been_wide_ = has_been_wide_ || fitting >= kNarrowBytes;
  turn_bytes_ = std::clamp(std::min(in_a_turn(sending), 2 * turn_bytes_), kFewestBytes, kMostBytes);
  awaited_bytes_ = std::clamp(std::min(fitting, 2 * awaited_bytes_), kFewestBytes, kMostBytes);
  if (fitting >= kNarrowBytes) slow_to_.clear();
  if (fitting < kNarrowBytes && !link_is_narrow()) slow_to_.insert(to);
}

}  // namespace tickrec::protocol
