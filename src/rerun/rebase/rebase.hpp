// Moves a mark onto another build, as a new recording (rule 23). docs/rebase.md
#pragma once

#include "os/host.hpp"
#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

struct Rebased {
  // What showed that the new build, on its world, has the mark's moment.
  enum class Evidence : uint8_t {
    kSamePlay,     // Every step has the live room's messages and values.
    kSameFailure,  // It passes the check, and then fails it in the original's step.
    kSameStop,     // It crashes or hangs in the original's step.
  };

  std::optional<Evidence> evidence;  // Nothing if the mark was not moved.
  // The evidence, or else why there is none, in sentences. All texts are safe for a terminal.
  std::string explanation;
  std::string advice;              // If there is no evidence.
  std::vector<std::string> notes;  // Clauses, such as "Enemy::armour is new".
  bool is_converted = false;       // Otherwise the build has made its own world, from step 0.
  bool starts_spoilt = false;      // The original fails the check in the first world already.
  StepRange steps;  // They start before those that were asked for, if the failure does.
  MarkId mark;
  std::optional<CheckSource> check;  // What the new mark is to be tested by.
  std::string why_no_check;          // A clause, if it cannot keep that among its edits.
};

struct RebaseOptions {
  std::vector<std::string> renames;  // Each is like "Enemy::hp=health", and must apply.
  std::vector<types::Rename>
      listed_renames;                       // From a file. Those that do not apply are passed over.
  std::optional<CheckSource> check_beside;  // It takes the place of the one that the mark keeps.
};

// Such as "same_play". They are part of the JSON output, so they never change.
std::string_view name_of(Rebased::Evidence evidence);

// The recording must have a mark. The trial has the steps, the new build and perhaps a check, which
// knows fields by their new names. Otherwise the mark's own is used, which knows the recorded ones.
// If there is evidence, `file` gets the export of the new mark, which has been re-run. Throws as
// run_trial().
Rebased rebase(Recording& recording, Trial trial, const RebaseOptions& options, os::Random& random,
               int file);

}  // namespace tickrec::rerun
