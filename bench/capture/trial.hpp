#pragma once

#include "play.hpp"
#include "tick_gate/prices.hpp"

namespace tickrec::bench {

// What one way of running the rooms added to unrecorded steps, over all its plays and rooms.
struct Figures {
  std::vector<double> added_us;  // To each step, in ascending order.
  double worst_wall_us = 0;
  double worst_least_us = 0;  // Of each step's least in the plays.
  double worst_priced_us = 0;
  size_t worst_priced_step = 0;
  double worst_slept_us = 0;
  std::vector<int64_t> slow_steps;  // In each minute of each play.
  uint64_t late = 0;
  uint64_t unhashed = 0;
  double cpu_percent = 0;  // Of a core, for one room: every thread and helper.
};

// The same against unrecorded twins, which a real game needs.
struct TwinFigures {
  double worst_usual_us = 0;  // Of each step's median in the plays.
  size_t worst_step = 0;
  uint64_t unhashed = 0;
  double cpu_percent = 0;
};

struct Trial {
  Figures recorded;
  Figures control;
  std::optional<Figures> forked;
  std::optional<TwinFigures> recorded_beside_twins;
  std::optional<TwinFigures> forked_beside_twins;
};

// Plays the scenario unrecorded, recorded and as a padded control, in turn, three times.
// A real game is then played beside twins as well.
Trial run_trial(const Scenario& scenario, const Course& course, const tick_gate::Prices& prices,
                bool with_fork);

}  // namespace tickrec::bench
