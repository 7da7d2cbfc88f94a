#pragma once

#include "rerun/report.hpp"
#include "rerun/trial.hpp"

namespace tickrec::rerun {

// What came of playing a bug's steps in other ways, with nudged inputs and in rooms of other seeds.
// A few long plays follow those that are counted here.
struct OtherPlays {
  size_t count = 0;
  // Further plays, which show nothing: they wanted what the live room did not read.
  size_t cut_short = 0;
  // The first failure of the patch, which ends the search. It completes "the patch ...".
  std::optional<std::string> patch_failure;
  // Whether a patch that took the world over also passes the steps when it plays all before them.
  // Nothing if that was not tried, or could not be told. A failure is the `patch_failure`.
  std::optional<bool> passes_from_step_0;
  // The plays in which the original failed and the patch was tested then or later, and at how many
  // different steps.
  size_t escapes = 0;
  size_t escaped_steps = 0;

  size_t begun() const { return count + cut_short; }
  // Whether a failure that is at all common would have shown.
  bool are_enough() const;
  // Whether the bug is common enough for a long play to meet it again and again.
  bool bug_recurs() const;
  // Whether a patch that left the bug in could hardly have escaped so often.
  bool exclude_luck() const;
};

enum class Search : uint8_t {
  kForFailures,       // Of the patch. Only it plays, and only in the recorded room.
  kForRecurrenceToo,  // In other rooms too. The original plays until the bug is seen to recur.
  kForEscapesToo,     // For a patch that nothing else speaks for.
};

// `report` is of a patch that passes where the original first fails, in `failure`. The result does
// not depend on the machine or on `trial.jobs`.
OtherPlays play_in_other_ways(Recording& recording, const Trial& trial, const Report& report,
                              Step failure, Search search);

}  // namespace tickrec::rerun
