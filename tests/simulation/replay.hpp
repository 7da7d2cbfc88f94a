#pragma once

#include "format/window.hpp"
#include "simulation/referee.hpp"

namespace tickrec::simulation {

using Objects = std::map<ObjectId, Bytes>;

// Reads a whole plan as a re-run does, and compares every byte with what the room did. It then
// forges one run, as a server might, and requires the forgery to be refused.
void check_replay(Referee& referee, const FakeRoom& room, const format::WindowPlan& plan,
                  const Objects& objects, os::Random& random);

}  // namespace tickrec::simulation
