#pragma once

#include <functional>

#include "gateway/index/fleet.hpp"

// A recorder cannot tell a restart from a start on an old or empty disk. Until all the others have
// been heard since, it may have forgotten a record that only silent ones still have.
namespace tickrec::gateway {

// Since when every recorder has been up or given up, on at least `copies` machines. Else kNever.
os::Time all_up_since(const Fleet& fleet, unsigned copies);

// The recorders that may have forgotten what the missed ones know, on other machines than those.
std::vector<const Recorder*> doubted_recorders(
    const Fleet& fleet, const std::function<bool(const Recorder&)>& is_missed);

}  // namespace tickrec::gateway
