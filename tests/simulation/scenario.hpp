#pragma once

#include "simulation/referee.hpp"

namespace tickrec::simulation {

// A small studio whose shape, work and faults all follow from the seed: two rounds of faults, each
// followed by a calm minute and an audit.
Verdict run_small_studio(uint64_t seed);

// The same, but many marks and widenings are overtaken by eviction, releases and re-runs.
Verdict run_eviction_races(uint64_t seed);

// The same, but tombstones are on disks alone after seconds, so that faults meet them there.
Verdict run_old_tombstones(uint64_t seed);

// People edit, release, drain and revoke at once, among splits, stalled links, wrong clocks, and
// old and cloned disks. What they are told must be linearizable.
Verdict run_changes(uint64_t seed);

// As the first, but released marks fill every disk, and the zones differ in size. Live marks must
// get their copies all the same.
Verdict run_full_bins(uint64_t seed);
// Most rooms end within seconds, and most machines have a worker, which may die, freeze or lie.
Verdict run_young_rooms(uint64_t seed);

// As run_changes(), but gateways keep next to nothing in memory, and restart often on saved indexes
// that are old, damaged or full (rule 50).
Verdict run_spoiled_indexes(uint64_t seed);
// As run_changes(), but each process has timers of its own, far from the usual ones (rule 41).
Verdict run_varied_timers(uint64_t seed);
// As run_small_studio() or run_changes(), but all reports go through delegates.
Verdict run_with_delegates(uint64_t seed);

// As the first, but marks soon move to one cold store or two, which have faults of their own.
Verdict run_cold_stores(uint64_t seed);

// Rooms are brief, and recorders page every session out as soon as it is idle. The seed also picks
// one of the kinds of work above.
Verdict run_paging(uint64_t seed);

// One round with 1,000 recorders.
Verdict run_large_studio(uint64_t seed);

}  // namespace tickrec::simulation
