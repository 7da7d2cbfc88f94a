#include "protocol/pacer.hpp"

#include <algorithm>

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
constexpr int kRestPerTurn = 7;

}  // namespace

Pacer::Turn::Turn(Pacer& pacer, Urgency urgency, os::Address to)
    : pacer_(pacer), place_(pacer.places_.insert(pacer.places_.end(), {urgency, std::move(to)})) {}

Pacer::Turn::~Turn() {
  pacer_.places_.erase(place_);
  pacer_.changed_.notify();
}

os::Task<> Pacer::Turn::wait() {
  while (place_->urgency != Urgency::kAwaited) {
    const os::Time free_at = pacer_.link_free_at(place_->urgency);
    const bool is_free = free_at <= pacer_.loop_.now();
    if (is_free && pacer_.next_in_line() == &*place_) break;
    co_await pacer_.changed_.wait_until(is_free ? os::kNever : free_at);
  }
  place_->started = pacer_.loop_.now();
  pacer_.changed_.notify();
}

void Pacer::hurry() {
  least_bytes_per_s_ = 0;
  end_rest();
}

void Pacer::end_rest() {
  if (std::exchange(rests_until_, os::Time::min()) > loop_.now()) changed_.notify();
}

void Pacer::rest_after(size_t bytes, os::Duration took) {
  const os::Duration slowest = os::Duration(os::Duration(1s).count() * bytes / least_bytes_per_s_);
  rests_until_ = loop_.now() + std::min(kRestPerTurn * took, slowest - took);
}

// A re-run is waiting for a shortcut, so its turns to different recorders go side by side. The link
// is then not idle while one recorder answers, and each turn shrinks to its share.
os::Time Pacer::link_free_at(Urgency urgency) const {
  os::Time free_at = std::max(rests_until_, stands_aside_until_);
  for (const Place& place : places_) {
    if (urgency == Urgency::kShortcut && place.urgency == urgency) continue;
    if (place.started != os::kNever) free_at = std::max(free_at, place.started + kLongestTurn);
  }
  return free_at;
}

const Pacer::Place* Pacer::next_in_line() const {
  std::set<std::string_view> occupied;
  for (const Place& place : places_) {
    if (place.started != os::kNever) occupied.insert(place.to);
  }
  const Place* next = nullptr;
  for (const Place& place : places_) {
    if ((next == nullptr || place.urgency < next->urgency) && !occupied.contains(place.to))
      next = &place;
  }
  return next;
}

// While many upload at once, turns are slow because of busy cores and disks. Short ones then leave
// room for others, but only delay an awaited upload, unless the link itself may be narrow.
size_t Pacer::turn_bytes(Urgency urgency) const {
  if (!spreading()) return turn_bytes_;
  if (urgency != Urgency::kAwaited) return std::min(turn_bytes_, kMostSpreadBytes);
  return has_been_wide_ ? kMostBytes : turn_bytes_;
}

void Pacer::probe() { turn_bytes_ = std::min(turn_bytes_, kNarrowBytes); }

bool Pacer::is_slow_for(size_t bytes) const {
  return fitting_bytes_ < kMostBytes / 2 && bytes > kSlowTurns * fitting_bytes_;
}

void Pacer::measure(const os::Address& to, size_t bytes, os::Duration took) {
  if (bytes == 0) round_trip_ = std::min(round_trip_, took);
  // A short message says more about the round trip than about the link's width.
  if (bytes < kFewestBytes / 2) return;
  if (spreading()) rest_after(bytes, took);
  const os::Duration sending = std::max<os::Duration>(took - std::min(took, round_trip_), 1ms);
  const size_t fitting = fitting_bytes_ = bytes * kTurn.count() / sending.count();
  has_been_wide_ = has_been_wide_ || fitting >= kNarrowBytes;
  turn_bytes_ = std::clamp(std::min(fitting, 2 * turn_bytes_), kFewestBytes, kMostBytes);
  if (fitting >= kNarrowBytes) slow_to_.clear();
  if (fitting < kNarrowBytes && !link_is_narrow()) slow_to_.insert(to);
}

}  // namespace tickrec::protocol
