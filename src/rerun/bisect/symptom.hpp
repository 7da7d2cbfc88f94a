#pragma once

#include "rerun/trial/report.hpp"

namespace tickrec::rerun {

// What a bisect's bad commits do with the recording, and its good ones do not.
enum class Symptom : uint8_t { kFailsCheck, kStops, kDiffers, kPlaysAsRecorded };

// What one play says of its build.
struct Finding {
  enum class Outcome : uint8_t { kGood, kBad, kSkipped };

  Outcome outcome = Outcome::kSkipped;
  std::string reason;  // Whole sentences, safe for a terminal.
};

// From the play of a build that is known to be bad. If there is a check, or the original stops, it
// is one of those, even if this play does not show it.
Symptom symptom_of(const Report& report);
// A play that ends early, or never comes to what the check is about, is not good.
Finding look_for(Symptom symptom, const Report& report);

// They are part of the JSON output, so they never change.
std::string_view name_of(Symptom symptom);
std::string_view name_of(Finding::Outcome outcome);

}  // namespace tickrec::rerun
