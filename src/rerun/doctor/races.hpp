#pragma once

#include <optional>

#include "rerun/doctor/finding.hpp"
#include "rerun/doctor/game_process.hpp"

// What a game process with Setting::kJobsBackwards shows of a game's parallel loops.
namespace tickrec::doctor {

bool has_parallel_loops(const types::Program& program);

// `places` are where it differs from a run that took the jobs in order.
Finding order_matters(Step step, std::vector<std::string> places);
// Whether two jobs have written one byte so far.
std::optional<Finding> shared_write(const GameProcess& backwards, Step step);

}  // namespace tickrec::doctor
