#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "load/layout.hpp"
#include "load/workload.hpp"

// When each press comes and to which room. It follows from the seed alone, so it is the same in
// every driver and does not bend to how the product is doing.
namespace tickrec::load {

struct PlannedPress {
  uint64_t number = 0;
  double at_s = 0;
  uint64_t rank = 0;
  std::optional<double> burst_began_s;
};

// Arrival times from 0 to `duration_s`.
std::vector<double> poisson_times(Draws draws, double per_s, double duration_s);
std::vector<PlannedPress> ordinary_presses(const Workload& workload);
// Of the mark_burst event with this index. `rank` is the room, unless the target is any_room.
std::vector<PlannedPress> burst_presses(const Workload& workload, size_t event, uint64_t rank);
// A number that no press of the load has.
uint64_t prefill_press_number(uint64_t count);

}  // namespace tickrec::load
