#pragma once

#include "rerun/replay/replay.hpp"
#include "state/compare/comparison.hpp"

namespace tickrec::rerun {

// Compares two builds after each step, from the one at which the second took over. Both replays
// must outlive it.
class SideBySide {
 public:
  SideBySide(Replay& original, const Replay& patched,
             const std::vector<std::string>& ignored_paths = {})
      : original_(original),
        patched_(patched),
        worlds_(original.world(), patched.world(), ignored_paths) {}

  // Both are at one step. A difference in their messages is among the values.
  types::Differences compare();
  std::optional<std::string> unlike_setting();
  std::vector<std::string> not_compared() const { return worlds_.not_compared(); }
  const types::Redefinitions& redefinitions() const { return worlds_.redefinitions(); }
  types::Redefinitions redefined_constants() const { return worlds_.redefined_constants(); }
  std::optional<std::string> doubt_about_departures() const {
    return worlds_.doubt_about_departures();
  }

 private:
  types::Differences compare_worlds();

  Replay& original_;
  const Replay& patched_;
  types::Comparison worlds_;
  types::Changes changes_;  // Since the worlds were last compared.
};

}  // namespace tickrec::rerun
