#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/json.hpp"
#include "rerun/trial/trial.hpp"

// The results of running one build over many recordings.
namespace tickrec::rerun {

// Goes up whenever a release corrects its verdicts, so that a batch can do without older workers.
constexpr int kVerdictRules = 4;

// A trial's report as the API gives it: with its "text", and with a "proof" if one was asked for
// and there is something to prove.
Json full_report(Recording& recording, const Trial& trial);

// The API's list of paths to ignore. A comma within brackets or quotes is part of a path.
std::vector<std::string> split_paths(std::string_view list);

struct Case {
  enum class Outcome : uint8_t {
    kPassed,
    kFailed,
    kInconclusive,
    kError,  // It could not be run, so it says nothing about the build.
  };

  std::string name;  // A file's path or a mark's id.
  Outcome outcome = Outcome::kError;
  std::string verdict =
      "error";  // The proof's if the original fails, and otherwise the comparison's.
  bool has_check = false;
  std::string check_name;
  std::string summary;  // One line, safe for a terminal.
  double seconds = 0;
  Json report;  // A full_report(); null after an error.

  // Where the original fails, a patch passes only if it is proved, if a proof was asked for.
  // Otherwise a build must pass the check. With none it must get past the original's crash, or else
  // make no difference.
  void judge(Json new_report);
};

std::string_view name_of(Case::Outcome outcome);
size_t count(const std::vector<Case>& cases, Case::Outcome outcome);

Json to_json(const std::vector<Case>& cases);

}  // namespace tickrec::rerun
