#pragma once

#include "rerun/replay/replay.hpp"
#include "rerun/trial/report.hpp"

namespace tickrec::rerun {

// A constant counts too, since only a comparison from step 0 can tell one from state.
bool have_same_values(const types::WorldView& original, const types::WorldView& patched,
                      const types::Comparison::Options& options);

// What either of two watched replays has changed in its last step.
types::Changes changes_of(const Replay& original, const Replay& patched);

// Compares the values of two builds whose bytes differ, step after step. It explains a difference,
// and cannot make one vanish (rule 20). Both replays are watched, and must outlive its last use.
class SideBySide {
 public:
  SideBySide(const Replay& original, const Replay& patched,
             const types::Comparison::Options& options, Report& report);

  // Call it when both have reached each step. It gives the report its first difference, if values
  // differ or the step is known to for `other_reasons`, and else perhaps a possible one.
  void compare(const std::vector<types::Difference>& other_reasons);

 private:
  bool is_due() const;
  void note_settings();

  const Replay& original_;
  const Replay& patched_;
  Report& report_;
  types::Comparison worlds_;
  uint64_t parts_ = 0;  // Of the last whole walk.
};

}  // namespace tickrec::rerun
