#pragma once

#include "rerun/trial/report.hpp"
#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// Running a script again makes its tables and functions anew, with other capacities and addresses,
// which are not compared. So the original reloads its own `assets` at `start`, and must then play
// as before as far as `last`. If it has no hook for them, the patch's code does so. A script that
// loses state by a reload shows nothing.
std::optional<Doubt> try_reload_alone(const format::SessionInfo& session, const Snapshot& start,
                                      Step last, const std::vector<std::string>& assets,
                                      const Trial& trial);

}  // namespace tickrec::rerun
