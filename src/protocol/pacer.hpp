#pragma once

#include <list>
#include <set>

#include "base/limits.hpp"
#include "os/network.hpp"
#include "os/signal.hpp"

namespace tickrec::protocol {

// What an upload is for. On a narrow link, the later ones get what the earlier ones leave.
enum class Urgency : uint8_t {
  kAwaited,   // Someone is waiting for it, so it never waits for a turn.
  kHistory,   // The log and its bases.
  kShortcut,  // A re-run may be about to look for it.
  kExtra,     // Frames, and the rest of what a mark keeps.
  kSpare,     // Screenshots that no mark has asked for.
};

// Makes one process's uploads take turns, each of about 50 ms, the most urgent first. Without it
// they fill the queue of a narrow link, and a mark's few kilobytes wait there for seconds.
class Pacer {
  struct Place {
    Urgency urgency;
    os::Address to;
    os::Time started = os::kNever;
  };

 public:
  explicit Pacer(os::Loop& loop) : loop_(loop), changed_(loop) {}

  // A place in the queue, and then the turn itself, until it is destroyed.
  class Turn {
   public:
    Turn(Pacer& pacer, Urgency urgency, os::Address to);
    Turn(const Turn&) = delete;
    ~Turn();

    os::Task<> wait();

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
  void stand_aside_for(os::Duration time) { stands_aside_until_ = loop_.now() + time; }
  // For this turn only, since nobody else is uploading.
  void end_rest();
  bool spreading() const { return least_bytes_per_s_ > 0; }

  // How much to send in one turn.
  size_t turn_bytes(Urgency urgency = Urgency::kHistory) const;
  // Takes note of how long a call took that carried `bytes` of objects, or none.
  void measure(const os::Address& to, size_t bytes, os::Duration took);
  // The link may have narrowed since it was measured, so the next turn is a short one.
  void probe();
  // Whether sending this much would take long, for want of bandwidth.
  bool is_slow_for(size_t bytes) const;
  // The latest uploads were slow to two different recorders, so a third would be no faster.
  bool link_is_narrow() const { return slow_to_.size() > 1; }

 private:
  void rest_after(size_t bytes, os::Duration took);
  os::Time link_free_at(Urgency urgency) const;
  const Place* next_in_line() const;

  os::Loop& loop_;
  std::list<Place> places_;  // In order of arrival.
  size_t turn_bytes_ = 256 * limits::kKiB;
  size_t fitting_bytes_ = SIZE_MAX;  // What a turn would have carried, at the last one's speed.
  bool has_been_wide_ = false;
  os::Duration round_trip_ = os::Duration::max();
  std::set<os::Address> slow_to_;  // Since the last fast upload.
  uint64_t least_bytes_per_s_ = 0;
  os::Time rests_until_ = os::Time::min();
  os::Time stands_aside_until_ = os::Time::min();
  os::Signal changed_;
};

}  // namespace tickrec::protocol
