#pragma once

#include <string>

#include "load/tally.hpp"

namespace tickrec::load {

// Where a run's time went, as Markdown: each phase of the presses, and each kind of machine's
// cores, packets and connections.
std::string time_tables(const Json& report);

}  // namespace tickrec::load
