#pragma once

#include <array>
#include <list>
#include <map>
#include <optional>
#include <set>

#include "base/limits.hpp"
#include "os/network.hpp"
#include "os/signal.hpp"

namespace tickrec::protocol {

// What an upload is for. On a narrow link, the later ones get what the earlier ones leave.
enum class Urgency : uint8_t {
  kAwaited,      // Someone is waiting for it, so it never waits for a turn.
  kHistory,      // The log and its bases.
  kShortcut,     // A re-run may be about to look for it.
  kSplitPoints,  // They are of no use without that.
  kExtra,        // Frames, and the rest of what a mark keeps.
  kSpare,        // Screenshots that no mark has asked for.
};

// Makes one process's uploads take turns, each of about 50 ms, the most urgent first. Without it
// they fill the queue of a narrow link, and a mark's few kilobytes wait there for seconds.
//
// A far peer has a window instead: as many bytes as its path carries in two round trips and a turn.
// They go in several messages at once, each on a connection of its own.
class Pacer {
 public:
  // A helper's turn is a further one of its upload, so it waits for room in the window.
  enum class Role : uint8_t { kOwn, kHelper };
  static constexpr unsigned kMostLanes = 8;

 private:
  struct Place {
    Urgency urgency;
    os::Address to;
    Role role;
    os::Time started = os::kNever;
    unsigned lane = 0;
  };

 public:
  explicit Pacer(os::Loop& loop) : loop_(loop), changed_(loop) {}

  // A place in the queue, and then the turn itself, until it is destroyed.
  class Turn {
   public:
    Turn(Pacer& pacer, Urgency urgency, os::Address to, Role role = Role::kOwn);
    Turn(const Turn&) = delete;
    ~Turn();

    os::Task<> wait();
    unsigned lane() const { return place_->lane; }  // For os::bulk_lane().

   private:
    Pacer& pacer_;
    std::list<Place>::iterator place_;
  };

  // Until hurry(), the link rests between turns, for longer the slower they are, so that many
  // processes that upload at once leave cores and disks free for one that is awaited. Resting never
  // takes it below `least_bytes_per_s`.
  void spread(uint64_t least_bytes_per_s) { least_bytes_per_s_ = least_bytes_per_s; }
  void hurry();
  // Starts no turn for this long, unless it is awaited. end_rest() does not cut that short.
  void stand_aside_for(os::Duration time);
  // For this turn only, since nobody else is uploading.
  void end_rest();
  bool spreading() const { return least_bytes_per_s_ > 0; }

  // How much to send in one turn.
  size_t turn_bytes(Urgency urgency = Urgency::kHistory) const;
  size_t message_bytes(const os::Address& to, Urgency urgency) const;
  bool is_far(const os::Address& to) const;
  bool has_far_peer() const;

  struct Company {
    unsigned lane;
    uint64_t bytes;  // By how much delivered_to() grew meanwhile.
  };
  // Takes note of how long a call took that carried `bytes` of objects, or none. Up to `lag` of
  // that may have been a wait for a core at either end, which says nothing of the link.
  void measure(const os::Address& to, size_t bytes, os::Duration took, Company company = {},
               os::Duration lag = {});
  uint64_t delivered_to(const os::Address& to) const;
  // As in os::Network. Only this can make a peer far.
  void note_round_trip(const os::Address& to, os::Duration round_trip);
  // The link may have narrowed since it was measured, so the next turn is a short one.
  void probe();
  // Whether sending this much would take long, for want of bandwidth.
  bool is_slow_for(size_t bytes) const;
  // The latest uploads were slow to two different recorders, so a third would be no faster.
  bool link_is_narrow() const { return slow_to_.size() > 1; }

 private:
  struct Peer {
    std::optional<os::Duration> round_trip;  // The least so far.
    bool is_timed = false;                   // By the system.
    uint64_t delivered = 0;
    std::optional<size_t> window;
    std::array<std::optional<os::Time>, kMostLanes> lane_used;
  };

  void bound_round_trip(Peer& peer, os::Duration most);
  void rest_after(size_t bytes, os::Duration took);
  void fit_window(const os::Address& to, size_t bytes, os::Duration took, unsigned lane);
  size_t window_to(const os::Address& to) const;
  unsigned lanes_to(const os::Address& to) const;
  bool has_own_path(const os::Address& to) const;
  bool has_free_lane(const os::Address& to) const;
  unsigned emptiest_lane(const os::Address& to) const;
  os::Time link_free_at(const Place& place) const;
  bool is_next_in_line(const Place& place) const;

  os::Loop& loop_;
  std::list<Place> places_;  // In order of arrival.
  size_t turn_bytes_ = 256 * limits::kKiB;
  size_t awaited_bytes_ = turn_bytes_;  // Such a turn is not shortened for busy cores.
  size_t fitting_bytes_ = SIZE_MAX;     // What a turn would have carried, at the link's last speed.
  bool has_been_wide_ = false;
  std::map<os::Address, Peer> peers_;
  bool has_near_peer_ = false;
  std::set<os::Address> slow_to_;  // Since the last fast upload.
  uint64_t least_bytes_per_s_ = 0;
  os::Time rests_until_ = os::Time::min();
  os::Time stands_aside_until_ = os::Time::min();
  os::Signal changed_;
};

}  // namespace tickrec::protocol
