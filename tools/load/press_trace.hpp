#pragma once

#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

// Where the time of each press went, from F8 to the end of its re-run.
namespace tickrec::load {

// In the order in which a press passes them. Together they are its whole time.
inline constexpr std::array kPressPhases{"save",    "command",  "find", "dispatch",
                                         "restore", "catch_up", "play", "rest"};

using PhaseTimes = std::map<std::string, double>;

struct PressTrace {
  double at_s = 0;
  std::string kind;     // "ordinary", "at_start", "at_fault" or "in_burst".
  std::string stretch;  // See stretch_at().
  std::string mark;     // Empty if it was not saved.
  double saved_s = 0;
  double took_ms = 0;  // 0 if it was not drawn for a re-run.
  PhaseTimes phases_ms;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(PressTrace, at_s, kind, stretch, mark, saved_s, took_ms, phases_ms)
};

// From "command" to "play", along the piece that ended last. `rerun` is the command's answer, and
// `wall_ms` the driver's time for it, with any tries that failed.
PhaseTimes phases_of_rerun(const nlohmann::json& rerun, double wall_ms);

// For all presses and for each kind and stretch: each phase's spread, and in how many of the
// slowest tenth it was the longest.
nlohmann::json account_of_presses(const std::vector<PressTrace>& presses);

}  // namespace tickrec::load
