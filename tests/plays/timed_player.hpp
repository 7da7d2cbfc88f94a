#pragma once

#include <list>

#include "schedule/scheduler.hpp"
#include "schedule/station.hpp"
#include "sim/universe.hpp"

// Plays that only take time, for the real scheduler in a simulation.
namespace tickrec::plays {

// Its times are processor time on a usual machine, but for the waits.
struct Window {
  std::string name;
  size_t segments = 4;
  uint64_t steps_in_a_segment = 75;
  os::Duration step = std::chrono::microseconds(2533);  // The reference room, on the fleet.
  os::Duration opening = std::chrono::milliseconds(70);
  os::Duration wait_to_open = std::chrono::milliseconds(30);  // For its holders.
  // The room may still be sending. These are in the universe's time, and the same for every play.
  os::Duration world_comes{};
  os::Duration between_points{};
  bool counts_steps = true;  // A patch's play does not.

  os::Duration time_to_play() const { return step * (segments * steps_in_a_segment); }
  Bytes play_from(size_t first) const;
  // Plays can start with any segment once `points_come` on that loop.
  schedule::Job job(os::Loop& loop, os::Time points_come) const;
};

// Shares a machine's spare time among plays, as their priorities would.
class TimedPlayer {
 public:
  // What packets and handshakes cost the machine comes out of that time, if the wires count them.
  TimedPlayer(sim::Universe& universe, os::Loop& loop, std::string machine);

  // For a query whose `play` is a Window's. A whole answer has the window's name.
  os::Task<protocol::Query::Reply> play(const protocol::Query& query, schedule::Play& play);
  // Ends once it has had so much processor time, which it adds to `used` as it goes.
  os::Task<> compute(os::Duration time, schedule::Urgency urgency, schedule::Play::Usage& used);

  double spare_cores = 1;
  double slowness = 1;  // How much more processor time all takes here.
  // Called as a play from `first` finishes `place`, and may alter what it reports. If it returns
  // false, the play ends there. For its opening, `played` is null.
  std::function<bool(size_t first, size_t place, protocol::PlayedSegment* played)> meddle;
  std::function<void()> on_fetch;  // For a play's world.
  os::Duration cpu{};              // Of all its plays.
  // What programs of higher priority have needed beyond their usual work. Add to it.
  os::Duration burden{};
  // As a worker says: less if that has lately grown much.
  double spare_cores_now();

 private:
  os::Duration network_time() const;
  void share_out();

  struct Computing {
    double weight;
    os::Duration left;
    schedule::Play::Usage* used;
  };

  sim::Universe& universe_;
  os::Loop& loop_;
  const std::string machine_;
  std::list<Computing> computing_;
  os::Time shared_until_;
  os::Duration network_paid_{};
  os::Time measured_;
  os::Duration burden_measured_{};
  double burden_lately_ = 0;  // Of a core.
};

// A worker with nothing but the scheduler's half and such a player.
struct TimedWorker {
  TimedWorker(sim::Universe& universe, sim::Process& process, const std::string& machine,
              unsigned slots = 2);
  protocol::WorkerLoad load(schedule::Urgency urgency);

  const std::string machine;
  TimedPlayer player;
  std::optional<double> told_cores;  // If it is wrong about its spare cores.
  std::function<double()> waver;     // If it is set, each measure of those is off by that factor.
  schedule::Queue queue;
  schedule::Station station;
  protocol::Server server;
};

}  // namespace tickrec::plays
