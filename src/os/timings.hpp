#pragma once

#include <chrono>

#include "os/loop.hpp"

namespace tickrec::os {

// The times and rates by which a process judges its peers and restrains itself. Safety depends on
// none of them, so a simulation may set each to any positive value before the process calls anyone.
struct Timings {
  // The budget (rule 39).
  double retries_in_reserve = 40;  // A command or a room gets round a few frozen peers at once.
  double retries_per_second = 2;   // Earned whatever happens, so that nobody is starved.
  double retries_per_answer = 0.1;
  double connections_in_reserve = 64;
  double connections_per_second = 20;
  Duration pace_step = std::chrono::seconds(1);       // The pace halves at most this often,
  Duration pace_recovery = std::chrono::seconds(10);  // and is whole again after this long.
  double slowest_pace = 1.0 / 16;

  // The detector (rule 40).
  Duration longest_stretch = std::chrono::seconds(4);  // That lag adds to a patience.
  Duration busy_lag = std::chrono::milliseconds(100);  // A peer with as much counts as busy.
  Duration news_life = std::chrono::seconds(3);        // Of what a peer said of itself.
  Duration silence_life = std::chrono::seconds(30);    // After this a silent peer is tried afresh.
  Duration probe_timeout = std::chrono::seconds(4);
  int outlier_factor = 4;     // So many times the others' time is no longer chance.
  int self_doubt_factor = 6;  // For when nobody answers, which points at this machine's own link.
};

}  // namespace tickrec::os
