#pragma once

#include <string>

#include "rerun/report.hpp"

namespace tickrec::rerun {

// Whether a patch fixes a bug. After the first difference the recorded players no longer react to
// what they see, so a difference proves nothing. A fix is proved when the original fails, and the
// patch is put to the same test and passes. To fail is to fail the check, or to crash as the live
// room did.
struct Proof {
  Verdict verdict;
  std::string explanation;  // Whole sentences.
};

// `report` is of a patched re-run. `earliest` is the first step from which one could start.
Proof judge_fix(const Report& report, Step earliest);

}  // namespace tickrec::rerun
