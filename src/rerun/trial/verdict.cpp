#include "rerun/trial/verdict.hpp"

namespace tickrec::rerun {

std::string_view name_of(Verdict verdict) {
  constexpr std::string_view kNames[] = {
      "identical",   "equivalent",      "differs", "proved",   "not_reproduced", "already_broken",
      "still_fails", "never_exercised", "crashed", "diverged", "inconclusive"};
  static_assert(std::size(kNames) == static_cast<size_t>(Verdict::kInconclusive) + 1);
  return kNames[static_cast<int>(verdict)];
}

std::string_view name_of(Doubt::Kind kind) {
  constexpr std::string_view kNames[] = {"unhashed",          "cannot_start",  "unrecorded",
                                         "unexplained_bytes", "setting",       "processor_reading",
                                         "decoder",           "exit",          "unconfirmed",
                                         "endless_work",      "changed_files", "uncovered"};
  static_assert(std::size(kNames) == static_cast<size_t>(Doubt::Kind::kUncovered) + 1);
  return kNames[static_cast<int>(kind)];
}

std::string_view name_of(Method method) {
  constexpr std::string_view kNames[] = {"graft", "script_swap", "from_step_0"};
  static_assert(std::size(kNames) == static_cast<size_t>(Method::kFromStep0) + 1);
  return kNames[static_cast<int>(method)];
}

}  // namespace tickrec::rerun
