#pragma once

#include <algorithm>

#include "uplink/spooled.pb.h"

namespace tickrec::uplink {

// What a mark's job is doing, in order. Spools keep the follow-ups' places in this list.
enum class MarkPhase : uint8_t {
  kSaving,     // It holds the window, while the tester waits for the answer.
  kShortcut,   // The rest follow an answer of "saved". A re-run may be waiting for this one.
  kAftermath,  // While that is being played, it holds the F8's own screenshot.
  kLeadUp,
  kUploads,      // The clients' frames and screenshots.
  kLateUploads,  // Those that had not come by then, or were out of reach.
  kDone,         // Or it was refused, or has been released.
};

inline MarkPhase phase_of(const SpooledMark& mark) {
  if (mark.answer().empty()) return MarkPhase::kSaving;
  if (mark.holders().empty()) return MarkPhase::kDone;
  const uint64_t number = static_cast<uint64_t>(MarkPhase::kShortcut) + mark.follow_ups_done();
  return static_cast<MarkPhase>(std::min(number, static_cast<uint64_t>(MarkPhase::kDone)));
}

}  // namespace tickrec::uplink
