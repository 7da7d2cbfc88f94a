#pragma once

#include "game/compare/comparison.hpp"
#include "rerun/patch/side_by_side.hpp"

namespace tickrec::rerun {

// The first thing that one build does otherwise than another.
struct Departure {
  std::string what;  // Completes "the other build ...", and names the step.
  std::vector<types::Difference> fields;
  bool is_unsettled = false;
  bool may_be_timing = false;  // It hung in a step that took the original nearly as long.
  bool only_the_original_stops = false;
};

// Asked before each step. If it says no, the builds count as having agreed to the end.
using MayPlay = std::function<bool(Step)>;

// Starts `other`, which is the library that `original` was given, from the original's first step,
// and plays both to their last. Nothing if they agree to the end, or both stop in one step.
// `guesses` gets those of the hand-over.
std::optional<Departure> first_departure(Replay& original, const Bytes& other,
                                         const std::vector<std::string>& ignored_paths,
                                         const MayPlay& may_play = {},
                                         std::set<std::string>* guesses = nullptr);
// The same, for builds that `both` has found to agree so far.
std::optional<Departure> next_departure(Replay& original, Replay& other, SideBySide& both,
                                        const MayPlay& may_play = {});

}  // namespace tickrec::rerun
