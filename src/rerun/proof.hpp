#pragma once

#include <string>

#include "rerun/report.hpp"

namespace tickrec::rerun {

// Whether a patch fixes a bug. After the first difference the recorded players no longer react to
// what they see, so a difference proves nothing. A fix is proved when the original fails, and the
// patch is put to the same test and passes. To fail is to fail the check, or to crash as the live
// room did.
struct Proof {
  enum class Verdict : uint8_t {
    kProved,
    kNotReproduced,  // The original does not fail.
    kAlreadyBroken,  // It fails in the world that the patch is handed.
    kStillFails,
    kNeverExercised,  // On the patch, the check never applies.
    kCrashed,
    kDiverged,
    kRefused,  // The hand-over is in doubt.
  };
  Verdict verdict;
  std::string explanation;  // Whole sentences.
};

// `report` is of a patched re-run. `earliest` is the first step from which one could start.
Proof judge_fix(const Report& report, Step earliest);

std::string_view name_of(Proof::Verdict verdict);

}  // namespace tickrec::rerun
