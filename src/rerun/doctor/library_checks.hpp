#pragma once

#include "rerun/doctor/finding.hpp"
#include "state/types/program.hpp"

namespace tickrec::doctor {

// What can be told from a game's file: its imports, the libraries that it needs, and its state
// outside the world. An import that is named in `allowed` is no fault.
std::vector<Finding> check_library(const types::Program& program,
                                   const std::vector<std::string>& allowed);

// The game's thread-locals and its TICKREC_OUTSIDE globals, which a restore does not bring back.
std::vector<std::string> globals_outside_world(const types::Program& program);

}  // namespace tickrec::doctor
