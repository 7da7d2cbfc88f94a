#pragma once

#include "plays/timed_player.hpp"

namespace tickrec::plays {

// Re-runs on a fleet of one-core workers, each from a command of its own that has just found its
// mark. journal/segments.md says where the numbers come from.
struct Traffic {
  uint64_t seed = 1;
  unsigned machines = 1000;  // One in twenty is idle, and the others have 0.25 to 0.55 of a core.
  Window window;
  unsigned presses_in_a_second = 10;
  os::Duration length = std::chrono::seconds(10);
  unsigned burst = 0;             // Within the third second.
  double with_late_points = 0.1;  // They come after 0.5 to 1.5 s, and others within 0.1 to 0.4.
  double without_points = 0.05;
  // On average, as in heavy rooms: until the first world has arrived, and then all the points.
  os::Duration to_send_world{}, to_send_points{};
  double patched = 0.3;     // A play of twice the length, which cannot be split, follows these.
  double starved = 0.02;    // Of the machines. They have a twentieth of a core, and do not know.
  bool overstates = false;  // Every worker claims a whole core.
  // What else a press costs the fleet's cores: its command's machine, its room's, each of its
  // three holders', and one of those for each play.
  os::Duration for_command{}, for_room{}, for_holder{}, for_fetch{};
  double commands_on_idle = 0.6;  // The part of them that run on machines with no rooms.
  double waver = 0;               // Each measure of spare cores is off by up to this part.
  double with_few_rooms = 0;      // Of the machines. They have 0.7 of a core.
  double more_spare = 0;          // Of a core, on each machine with rooms.
  double frozen = 0.01;           // Each at some moment, for good.
};

struct Figures {
  // In seconds, in order. One that failed took for ever.
  std::vector<double> ordinary;
  std::vector<double> in_burst;
  std::vector<double> patched;
  std::vector<double> cpu;  // Of each unpatched re-run, as its command counts it.
  double plays = 0;         // On average, for those.
  // On average, for every command.
  double packets = 0;
  double first_contacts = 0;
  double workers_cpu = 0;  // As they count it, as a part of the least that would do.
};

Figures run(const Traffic& traffic);
// Of figures that are in order. 0 if there are none.
double quantile(const std::vector<double>& figures, double part);

}  // namespace tickrec::plays
