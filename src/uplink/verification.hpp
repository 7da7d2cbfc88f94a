#pragma once

#include "sdk/shared_memory/messages.hpp"

namespace tickrec::uplink {

// Only a re-run can tell that a game breaks the rules, so the answer to a saved press says what is
// known so far. One that is shortened has its own reason, which comes first.
inline void tell_of_verification(shared_memory::Answer& saved, bool build_has_diverged) {
  if (saved.reason == "cannot_rerun") return;
  if (saved.reason.empty() && build_has_diverged) saved.reason = "diverged";
  if (build_has_diverged) {
    if (!saved.text.empty()) saved.text += ". Besides, ";
    saved.text +=
        "another mark of this build did not re-run as it was played, so this one may not. "
        "`tickrec marks --proof diverged` lists those";
  } else if (saved.text.empty()) {
    saved.text = "not yet verified";
  }
}

}  // namespace tickrec::uplink
