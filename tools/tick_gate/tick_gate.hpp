// The rules of the Tick gate, which capture-bench and the load driver share.
// docs/internals/tick-gate.md gives its four parts.
#pragma once

#include <span>

#include "common/step_cost.hpp"
#include "tick_gate/prices.hpp"

namespace tickrec::tick_gate {

using games::StepCost;

// What recording promises to add to a step, at most.
constexpr double kPromiseUs = 2000;
// Parts 1 and 2: that promise, shared between a step's work and its sleeps.
constexpr double kMostWorkUs = 1500;
constexpr double kMostSleepUs = 500;
// Parts 1 and 3 take a step's least time in this many plays, since a stall only ever adds to it.
constexpr uint32_t kPlays = 3;
// A real game waits for memory, and a shared machine makes the same step take half or twice as long
// from one second to the next. Part 1 then also takes a step's median excess over a twin's, in this
// many.
constexpr uint32_t kTwinPlays = 9;
// Part 3 fails a faultless product this often.
constexpr double kSignificance = 0.001;
// Part 4: the most at p99.9.
constexpr double margin_us(bool heavy) { return heavy ? 1500 : 500; }
// A room is heavy if a step writes this many pages. Doom writes 70, and a pass over a map 120.
constexpr double kHeavyPages = 100;

// What one step costs with recording off, from some plays of it. Each member is taken by itself.
struct Baseline {
  static Baseline of(std::span<const StepCost> plays);

  StepCost usual;  // The median.
  StepCost least;
};

// What a play of a step cost beyond its baseline, in microseconds.
struct Added {
  Added(const StepCost& step, const Baseline& baseline, const Prices& prices);

  double cpu_us;
  double us;  // That and the time blocked: "added to a step".
  double wall_us;
  double priced_us;  // Its faults, system calls and bytes, which no stall changes.
  double slept_us;
  // Whether it took 2 ms more than the least unrecorded play, stalls in the game's work included.
  bool slow;
};

// Part 1 with twins: what each play of a step cost beyond the twin that played it next, at the
// median. Unlike a least, it gains nothing from a twin's stall.
double usual_excess_us(std::span<const StepCost> plays, std::span<const StepCost> twins);

// The permutation test of part 3. Each entry is one machine-minute's slow steps, less its
// control's. Returns the chance of a total this high or higher, were the two labels dealt at random
// in each.
double chance_of(std::span<const int64_t> excess);

}  // namespace tickrec::tick_gate
