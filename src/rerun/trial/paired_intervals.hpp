// Rule 46, for a graft that leaves other bytes only for a moment, as dead words on a server's stack
// are. The log's hashes then say nothing, so a pair of builds compares values in each interval.
//
// Equal values would not make the next checkpoint the patch's own world. So each pair plays on for
// a few steps past it, and must by then have the very bytes that the next pair has made from that
// checkpoint. The patch's plays thus join hash to hash (rule 33), and together they are one.
#pragma once

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

struct PairedIntervals {
  Trial trial;  // With no check. The patch is known to make the recorded world of its first step,
  bool opens_room = false;  // or else opens a room of its own, and that step is 0.
  std::shared_ptr<const types::Program> recorded, graft;
  PlayerOptions patch_player;  // An OutsideState's.
};

// A pass for all the trial's steps, with what covers them. Nothing if any step has a difference or
// a doubt, leaves something outside the world, or cannot be had, or if two intervals do not join.
// Nor is anything played if there are too few cores or checkpoints to gain by it.
std::optional<Report> play_paired_intervals(Recording& recording, const PairedIntervals& intervals);

}  // namespace tickrec::rerun
