#pragma once

#include "rerun/trial/patch_run.hpp"
#include "rerun/trial/play.hpp"

namespace tickrec::rerun {

struct FailedPlay {
  Ending ending;
  Play play;   // It has no records if it was the session itself, from step 0.
  Step first;  // Unless it opens a room, it starts from the patch's world of this step.
};

// What came of playing a bug's steps in other ways, with nudged inputs and in rooms of other seeds.
// A few more follow those that are counted here: the long ones, and the recorded inputs.
struct OtherPlays {
  size_t begun = 0;
  size_t finished = 0;     // By the patch.
  size_t count = 0;        // Those of them in which it was put to the test, and passed.
  size_t count_after = 0;  // The same of the long and the delayed plays.
  // These show nothing, since they wanted what the live room did not read. In any others, both
  // builds stopped.
  size_t cut_short = 0;
  size_t cut_short_after = 0;
  Ending last_cut_short;
  // If that is so just after the bug on the recorded inputs, or early in every long play.
  std::optional<Ending> cut_short_too_soon;
  // A clause, if for another reason no long play has tested a second lap.
  std::optional<std::string> why_no_laps;
  std::optional<FailedPlay> failure;  // The patch's first, which ends the search.
  // Whether a patch that took the world over also passes the steps when it plays all before them.
  // Nothing if that was not tried, or could not be told. If not, there is a `failure`.
  std::optional<bool> passes_from_step_0;
  std::optional<Ending> cut_short_from_step_0;  // Before it had passed the bug's step.
  // The plays in which the original failed and the patch was tested then or later, and at how many
  // different steps.
  size_t escapes = 0;
  size_t escaped_steps = 0;

  // Whether a failure that is at all common would have shown.
  bool are_enough() const;
  // Whether the bug is common enough for a long play to meet it again and again.
  bool bug_recurs() const;
  // Whether the original has failed many of the plays, in whatever steps.
  bool bug_is_common() const;
  // Whether a patch that left the bug in could hardly have escaped so often.
  bool exclude_luck() const;
};

enum class Search : uint8_t {
  kForFailures,       // Of the patch. Only it plays the nudged inputs.
  kForRecurrenceToo,  // In new rooms too. The original plays until the bug is seen to recur.
  kForEscapesToo,     // For a patch that nothing else speaks for.
  kForEscapesNearby,  // The same, but in no new room, since there is another bug earlier.
};

// Whether the session is kept from its start to `last`, and that is short enough to play unasked.
bool can_replay_from_step_0(Recording& recording, Step last);

// `run` is of a patch that passes where the original fails, in `failure`. The result does
// not depend on the machine or on `trial.jobs`.
OtherPlays play_in_other_ways(Recording& recording, const Trial& trial, const PatchRun& run,
                              Step failure, Search search,
                              const std::vector<std::string>& new_state);

// Whether the patch fails that play too if it comes to it as in `run`, which starts no later.
bool fails_again(Recording& recording, const Trial& trial, const PatchRun& run,
                 const FailedPlay& failed);

// They have no recorded input from after it.
Step last_step_of_other_plays(Recording& recording, Step failure);

}  // namespace tickrec::rerun
