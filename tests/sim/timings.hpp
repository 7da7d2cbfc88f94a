#pragma once

#include <vector>

#include "os/host.hpp"
#include "os/timings.hpp"

namespace tickrec::sim {

// Rule 41: makes each time and rate up to `factor` times larger or smaller, each by itself.
void vary(os::Timings& timings, double factor, os::Random& random);

// The same for the waits that have no name there. Those of about one length share a factor.
class VariedWaits {
 public:
  VariedWaits(double factor, os::Random& random);
  os::Duration vary(os::Duration wait) const;

 private:
  std::vector<double> factors_;  // For 1 ms, and for each doubling of that.
};

}  // namespace tickrec::sim
