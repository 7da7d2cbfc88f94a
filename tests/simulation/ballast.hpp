#pragma once

#include "simulation/referee.hpp"

namespace tickrec::simulation {

// Fills every recorder with released marks, to the last byte that holds may take, and tells the
// referee of them. They are copied as repair would, so that none has another purged.
void fill_bins(Studio& studio, Referee& referee);

}  // namespace tickrec::simulation
