#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>
#include "base/json.hpp"

// The results of running one build over many recordings.
namespace tickrec::rerun {

struct Case {
  enum class Outcome : uint8_t {
    kPassed,
    kFailed,
    kSkipped,  // Its check was never exercised.
    kError,    // It could not be run, so it says nothing about the build.
  };

  std::string name;  // A file's path or a mark's id.
  Outcome outcome = Outcome::kError;
  bool has_check = false;
  std::string summary;  // One line, safe for a terminal.
  double seconds = 0;
  Json report;  // As to_json(Report) gives it, with "text"; null after an error.

  // With a check, the case passes if that does. Without, if the build makes no difference.
  void judge(Json new_report);
};

std::string_view name_of(Case::Outcome outcome);
size_t count(const std::vector<Case>& cases, Case::Outcome outcome);

Json to_json(const std::vector<Case>& cases);
std::string to_junit(const std::vector<Case>& cases);

}  // namespace tickrec::rerun
