#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tickrec::rerun {

// All that a re-run can conclude. Every command, JUnit, the API and the web page use these names.
enum class Verdict : uint8_t {
  // Of a comparison.
  kIdentical,
  kDiffers,  // The patch changed something.
  // Of a proof.
  kProved,
  kNotReproduced,  // The original does not fail.
  kAlreadyBroken,  // It fails in the world that the patch is handed.
  kStillFails,
  kNeverExercised,  // On the patch, the check never applies.
  // Of either.
  kCrashed,       // The patched build crashed or hung.
  kDiverged,      // The original build did not repeat itself, so nothing can be said of a patch.
  kInconclusive,  // Nothing is known to be true of the whole state and the whole patch (rule 16).
};

std::string_view name_of(Verdict verdict);

// Why a verdict is inconclusive. Both are whole sentences, safe for a terminal.
struct Doubt {
  std::string reason;
  std::string advice;  // What to do about it.
};

}  // namespace tickrec::rerun
