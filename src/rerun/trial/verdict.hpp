#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tickrec::rerun {

// All that a re-run can conclude. Every command, JUnit, the API and the web page use these names.
enum class Verdict : uint8_t {
  // Of a comparison.
  kIdentical,   // Every hash and message is the same.
  kEquivalent,  // Bytes differ, but no message and no value.
  kDiffers,     // The patch changed something.
  // Of a proof.
  kProved,
  kNotReproduced,  // The original does not fail.
  kAlreadyBroken,  // It fails in the world from which the patch starts.
  kStillFails,
  kNeverExercised,  // On the patch, the check never applies.
  // Of either.
  kCrashed,       // The patched build crashed or hung.
  kDiverged,      // The original build did not repeat itself, so nothing can be said of a patch.
  kInconclusive,  // There is no exact evidence for any other (rule 20).
};

// Why a verdict is inconclusive.
struct Doubt {
  enum class Kind : uint8_t {
    kUnhashed,          // The live room hashed none of the steps.
    kCannotStart,       // Every method met an obstacle.
    kUnrecorded,        // The patch wants what the recording cannot give.
    kUnexplainedBytes,  // Bytes differ, and nothing shows whether they are state.
    kSetting,           // Only a library's setting differs.
    kProcessorReading,  // The result depends on what rdtsc or its kin give.
    kDecoder,           // A server decodes other inputs than those that a re-run gives it.
    kExit,              // A server ends with code 0, where the original does not.
    kUnconfirmed,       // The play in the patch's own room could not be finished.
    kEndlessWork,       // A server's thread does not finish its work, where the original failed.
    kChangedFiles,      // They left state that cannot be compared, or were not used (rule 48).
    kUncovered,         // Some steps have no evidence, and nothing says why (rule 47).
  };

  Kind kind;
  std::string reason;  // Both are whole sentences, safe for a terminal.
  std::string advice;  // What to do about it.
};

// How a patch comes by the world from which it plays.
enum class Method : uint8_t {
  kGraft,       // Its code is linked at the recorded build's addresses.
  kScriptSwap,  // That, and its Lua functions take the places of the recorded ones.
  kFromStep0,   // It makes its own.
};

// Why a method cannot be used (rule 22). The texts are safe for a terminal.
struct Obstacle {
  std::string kind;     // The name of a typed reason of that method's, such as "layout".
  std::string subject;  // The type, global, function or asset. May be empty.
  std::string what;     // A clause: "the patch adds the global g_combo".
  std::string advice;   // Whole sentences.

  bool operator==(const Obstacle&) const = default;
};

std::string_view name_of(Verdict verdict);
std::string_view name_of(Doubt::Kind kind);
std::string_view name_of(Method method);

}  // namespace tickrec::rerun
