#include "rerun/trial/verdict.hpp"

namespace tickrec::rerun {

std::string_view name_of(Verdict verdict) {
  constexpr std::string_view kNames[] = {
      "identical",   "differs",         "proved",  "not_reproduced", "already_broken",
      "still_fails", "never_exercised", "crashed", "diverged",       "inconclusive"};
  static_assert(std::size(kNames) == static_cast<size_t>(Verdict::kInconclusive) + 1);
  return kNames[static_cast<int>(verdict)];
}

}  // namespace tickrec::rerun
