#pragma once

#include <nlohmann/json.hpp>

#include "rerun/trial/report.hpp"

namespace tickrec::rerun {

// What a command's exit code tells.
enum class Conclusion : uint8_t { kPasses, kDiffers, kFailsCheck, kInconclusive };

// Of its proof, if it has one.
Conclusion conclusion_of(const Report& report);

// All that a command shows of a report, wherever that was made.
struct Summary {
  Json json;
  std::string text;
  Conclusion conclusion = Conclusion::kInconclusive;
};
Summary summarize(const Report& report);

}  // namespace tickrec::rerun
