#pragma once

#include "base/step.hpp"
#include "schedule/expected_finish.hpp"

namespace tickrec::schedule {

// Steps to be played, and what they cost in processor time.
struct Window {
  StepRange steps;
  std::vector<Step> points;     // Where a piece may start: in order, and strictly inside `steps`.
  os::Duration time_to_play{};  // All of it.
  os::Duration time_to_open{};  // Each piece.
  size_t most_pieces = SIZE_MAX;
};

struct PlannedPiece {
  StepRange steps;  // It starts at the step at which the one before it ends.
  os::Address worker;
  os::Duration work{};
};

// The pieces that these workers are expected to finish soonest. They cover the window, and the
// second and later ones cost little to open. There must be a worker.
std::vector<PlannedPiece> plan_pieces(const Window& window, const std::vector<WorkerLoad>& workers);

}  // namespace tickrec::schedule
