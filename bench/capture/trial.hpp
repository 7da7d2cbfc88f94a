#pragma once

#include "contenders.hpp"

namespace tickrec::bench {

enum class Pattern {
  kClustered,  // One run of pages, at a random place in the first 5% of the world.
  kHot,        // The same pages each step.
  kScattered,
  kSweep,
  kRewrite,       // Clustered, but every tenth step writes every page.
  kSplitRewrite,  // The same, but 40 steps in 200 scatter 100 pages, which splits every huge page.
};

struct Scenario {
  std::string_view name;
  double world_mb;
  Pattern pattern;
  size_t pages;  // Written by a step.
  int rooms = 1;
  bool in_phase = false;  // Whether the rooms all step at the same instant.
  int cores = 1;
  int hogs = 0;  // Processes that compute without pause on the same cores, as a re-run does.
};

// What recording added, over all of a scenario's rooms. Times are in microseconds.
struct Result {
  std::vector<double> added_cpu_us;  // To each step, in ascending order, as is the next.
  std::vector<double> added_wall_us;
  double control_worst_cpu_us = 0;  // The same measure, of the unrecorded steps.
  double cpu_percent = 0;           // Of a core, for one room: every thread and child.
  uint64_t unhashed = 0;
  uint64_t checkpoints = 0;
};

// Runs each room in a process of its own, on the cores from `first_core` on: a third as many steps
// unrecorded, as the control, and then `steps` recorded. Each step has 2 ms of arithmetic.
Result run_trial(const Scenario& scenario, const Entrant& entrant, int steps, int first_core);

}  // namespace tickrec::bench
