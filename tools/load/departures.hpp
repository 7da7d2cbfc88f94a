#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "load/rooms.hpp"

// Rule 40: a recorder that is well keeps its rooms.
namespace tickrec::load {

// How often a room's log says that it left each recorder, by address.
std::map<std::string, uint64_t> departures_in(std::string_view log);

// Counts those of this driver's rooms. A recorder is healthy unless it is among `struck`.
void count_departures(Run& run, const Rooms& rooms, const std::set<Machine>& struck);

}  // namespace tickrec::load
