#pragma once

#include "rerun/trial/report.hpp"
#include "rerun/trial/trial.hpp"

// Ties a patch's effect to one failure of the original. In each, `report` is of a patch that passes
// where the original first fails, in step `failure`.
namespace tickrec::rerun {

enum class Mending : uint8_t {
  kUnknown,
  kNone,
  kMaybeLuck,
  kOfTheCause,  // As acts_on_the_cause() has it, or one change alone is needed.
  kDirect,      // It changes nothing before that step.
};
// How the patch gets past a later failure if it takes over at `start`, after the one before.
Mending mending_from(Recording& recording, const Trial& trial, Step start, Step failure,
                     StageTimes& stage_times);

// Whether the patch agrees with the original up to that step, and differs in it.
bool first_changes_the_failure(Recording& recording, const Trial& trial, const Report& report,
                               Step failure, StageTimes& stage_times);

// Whether the patch still passes if it takes over just before the failure, or fails once it has
// missed its own first change. One that only makes the bug rarer, such as a change of balance, does
// neither: it needs many steps, and no one of them.
bool acts_on_the_cause(Recording& recording, const Trial& trial, const Report& report, Step failure,
                       StageTimes& stage_times);

}  // namespace tickrec::rerun
