#pragma once

#include "rerun/trial/side_by_side.hpp"
#include "state/compare/comparison.hpp"

namespace tickrec::rerun {

// The first thing that one build does otherwise than another.
struct Departure {
  std::string what;  // Completes "the other build ...", and names the step.
  std::vector<types::Difference> fields;
  bool is_unsettled = false;
  bool may_be_timing = false;  // It hung in a step that took the original nearly as long.
  bool only_the_original_stops = false;
  bool spoils_hand_over = false;  // It shows a struct in memory that a hand-over leaves as it is.
};

// Asked before each step. If it says no, the builds count as having agreed to the end.
using MayPlay = std::function<bool(Step)>;

// Starts `other`, which is the library that `original` was given, from the original's first step,
// and plays both to their last. Nothing if they agree to the end, or both stop in one step.
// `guesses` gets those of the hand-over, and `in_settings` what departure_in_settings() then gives.
std::optional<Departure> first_departure(Replay& original, const Bytes& other,
                                         const std::vector<std::string>& ignored_paths,
                                         const MayPlay& may_play = {},
                                         std::set<std::string>* guesses = nullptr,
                                         std::optional<Departure>* in_settings = nullptr);
// The same, for builds that `both` has found to agree so far.
std::optional<Departure> next_departure(Replay& original, Replay& other, SideBySide& both,
                                        const MayPlay& may_play = {});
// For builds that have agreed to the end, but may have left a library's setting unlike.
std::optional<Departure> departure_in_settings(const Replay& original, SideBySide& both);

}  // namespace tickrec::rerun
