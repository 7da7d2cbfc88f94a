#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/json.hpp"
#include "base/step_set.hpp"
#include "rerun/checks/check.hpp"
#include "rerun/process/stop.hpp"
#include "rerun/replay/stage_times.hpp"
#include "rerun/trial/coverage.hpp"
#include "rerun/trial/recorded_files.hpp"
#include "rerun/trial/verdict.hpp"
#include "state/compare/comparison.hpp"

namespace tickrec::rerun {

struct StepDifference {
  Step step;
  std::vector<types::Difference> fields;
  bool more_fields = false;
};

// What one build did.
struct Side {
  std::optional<Stop> stop;
  std::optional<CheckResult> check;
  std::set<uint32_t> busy_threads;  // After the last step that it finished.
  std::optional<Step> last_ask_for_input;

  // The first step in which it failed its check or stopped.
  std::optional<Step> first_failure() const;
};

struct DoubtfulStep {
  Step step;
  Doubt why;
};

// Whether a patch fixes a bug.
struct Proof {
  Verdict verdict;
  std::string explanation;  // Whole sentences, as the advice is.
  std::string advice;
  size_t plays_passed = 0;     // Besides the recorded one.
  size_t plays_cut_short = 0;  // They wanted what the recording cannot give, and do not count.
};

// The result of a re-run.
struct Report {
  SessionId session;
  std::optional<MarkId> mark;
  StepRange steps;
  Step checkpoint_step;
  std::vector<Step> split_steps;  // Where the parts start that other cores played.

  Coverage covered;
  Side original;
  StepSet unverified;                // The live room has no hash of these.
  std::optional<Step> last_matched;  // The last step that had its live hash.
  bool outlived_live_room = false;   // It passed the point at which the live room died.
  std::vector<StateHash> hashes;     // Of the original, if asked for.
  std::optional<StateHash> full_hash;
  // After a divergence: what differs from the next live checkpoint.
  std::optional<StepDifference> from_live;
  std::vector<std::string> suspects;  // And what the game has that may be the cause.

  std::optional<Side> patched;
  std::optional<Method> method;
  std::vector<Obstacle> obstacles;          // To the quicker methods.
  std::optional<std::string> from_step_0;   // Why the patch played from there, unasked.
  std::vector<std::string> notes;           // On what the method did.
  std::vector<std::string> started_afresh;  // New state, whose past the user chose to do without.
  std::optional<StepRange> untried;         // Earlier steps, of which the verdict says nothing.
  bool is_confirmed = false;          // The patch did the same in a room of its own, from step 0.
  std::optional<StepRange> unplayed;  // The same of later ones, long after a difference.
  std::optional<Doubt> doubt;         // It makes the verdict inconclusive, whatever the builds did.
  std::optional<Step> first_byte_difference;
  std::optional<Step> first_other_messages;         // Than the live room sent.
  std::optional<DoubtfulStep> possible_difference;  // Before any that is certain.
  // Rule 48: the step in which changed files left other state, after which none was compared.
  std::optional<StepDifference> loaded;
  std::optional<StepDifference> first_difference;
  // After that, the patch wanted what the recording cannot give. Nothing is known from there on.
  std::optional<DoubtfulStep> cut_short;
  std::vector<std::string> not_compared;  // What only one build has, and what the user ignores.
  std::vector<std::string> new_state;     // The fields and globals that only the patch has.
  RecordedFiles recorded_files;
  std::optional<Proof> proof;

  StageTimes stage_times;

  // Of the comparison. It is a pass only if `covered` has every step that the original finished.
  Verdict verdict() const;
  // Why that is inconclusive, if it is: `doubt`, or else the steps that have no evidence.
  std::optional<Doubt> why_inconclusive() const;
  // Whether its doubt is about the plays themselves, so that not even a check's result stands.
  bool is_void() const;
  // The first step in which the patched build differed or stopped.
  std::optional<Step> first_departure() const;
  // The patched build if there is one.
  const Side& subject() const { return patched ? *patched : original; }
};

// Whether its verdict is a pass.
bool has_no_difference(const Report& report);

std::string_view name_of(CheckResult::Outcome outcome);

// docs/api.md lists the keys.
Json to_json(const Report& report);
// Whole lines, safe for a terminal. The first is the verdict, and the last any proof's.
std::string to_text(const Report& report);
// The first of those, with the advice on a doubt.
std::string verdict_line(const Report& report);
// The last.
std::string proof_line(const Proof& proof);
// Pairs of first and last step.
Json to_json(const StepSet& steps);
// For a patch that passes: the earlier steps that it did not play, if there are any.
std::string untried_line(const Report& report);
// How the patch came by its world, and what only one build has.
std::string start_lines(const Report& report);
// For a report that is cut short: a whole sentence, which starts in lower case.
std::string cut_short_text(const Report& report);
// A line for each run of steps that the live room left unhashed (rule 9).
std::string unverified_lines(const StepSet& unverified);
// "failed first at step 9: ...", "passed ..." or "was never exercised".
std::string describe(const CheckResult& check);

}  // namespace tickrec::rerun
