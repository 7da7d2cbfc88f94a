#pragma once

#include <map>
#include <set>

#include "recorder/recorder.hpp"
#include "sim/storage.hpp"

namespace tickrec::simulation {

// What a recorder would still have if its power failed now and nothing unsynced survived.
struct Remains {
  std::map<HoldId, format::Hold> holds;  // Of the mark in question, with every object readable.
  std::set<MarkId> released;
};

// Finds out by starting the production recorder on a copy of the disk, in a universe of its own.
Remains autopsy(const sim::Storage& disk, recorder::RecorderOptions options, const MarkId& mark);

}  // namespace tickrec::simulation
