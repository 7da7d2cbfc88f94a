#pragma once

#include "load/evictions.hpp"
#include "load/reruns.hpp"
#include "load/rooms.hpp"

namespace tickrec::load {

// Compares what the cluster has of each of this driver's sessions with what happened in the room:
// gaps, re-runs across a lost record, and screenshots.
os::Task<> audit_sessions(Run& run, const Rooms& rooms, Reruns& reruns, Evictions& evictions);

}  // namespace tickrec::load
