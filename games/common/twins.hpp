#pragma once

#include <chrono>
#include <span>
#include <tickrec/room.hpp>
#include <vector>

#include "common/timed_step.hpp"

namespace games {

// Processes that play the same steps as this one with recording off, and print what each cost as a
// line of JSON. A real game's steps vary by more than recording adds, so nothing else can show how
// much that is.
class Twins {
 public:
  using Clock = std::chrono::steady_clock;

  struct Options {
    uint32_t plain = 0;  // Each plays a step as soon as it can, and prints a "twin" event.
    // One more keeps the server's pace, half-way between its steps, and pads each step to the
    // server's mean processor time. It meets the stalls that the server would, if recording were
    // only arithmetic. It prints "control" events.
    bool control = false;
  };

  // Call it before this process opens a room or starts a thread.
  Twins(Options options, const tickrec::Room::Options& room, Clock::duration step_time);
  Twins(const Twins&) = delete;
  ~Twins();

  // Passes on a step that the server has played.
  void step(std::span<const Action> actions, Clock::time_point due, const StepCost& cost) const;

 private:
  std::vector<int> sockets_;
};

}  // namespace games
