// Reads a report, for its gates and its summary.
#pragma once

#include <fmt/format.h>

#include "load/tally.hpp"

namespace tickrec::load {

// The number at a JSON pointer without its first slash, or 0.
inline double figure(const Json& report, const std::string& path) {
  return report.value(Json::json_pointer("/" + path), 0.0);
}

inline std::string shown(double value, std::string_view unit) {
  if (value >= kInfinitelySlow) return "never";
  return fmt::format("{:.{}f} {}", value, value < 100 ? 1 : 0, unit);
}

// The presses that the product should have acknowledged.
inline double presses_with_room(const Json& report) {
  return figure(report, "presses") - figure(report, "after_room_ended") -
         figure(report, "cut_off_by_crash") - figure(report, "refused/share_full");
}

}  // namespace tickrec::load
