#pragma once

#include "os/host.hpp"
#include "os/timings.hpp"

namespace tickrec::sim {

// Rule 41: makes each time and rate up to `factor` times larger or smaller, each by itself.
void vary(os::Timings& timings, double factor, os::Random& random);

}  // namespace tickrec::sim
