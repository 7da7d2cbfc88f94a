#include "rerun/trial/batch.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tickrec::rerun {
namespace {

using enum Case::Outcome;

bool is(const Json& verdict, Verdict wanted) {
  return verdict.get<std::string>() == name_of(wanted);
}

std::string failure_of(const Json& check) {
  return fmt::format("Step {}: {}", check.at("first_failure").get<uint64_t>(),
                     check.at("message").get<std::string>());
}

// Rule 21. What follows `summary`, if the report rests on the recorded world alone.
std::string limit_of(const Json& report, std::string_view summary) {
  if (report.at("question") != "window" || report.value("confirmed", false) ||
      report.at("method") == name_of(Method::kFromStep0))
    return "";
  return fmt::format("{} It was tried only from the recorded world of step {}.",
                     summary.ends_with('.') ? "" : ".", report.at("first_step").get<uint64_t>());
}

}  // namespace

Json full_report(Recording& recording, const Trial& trial) {
  Trial asked = trial;
  asked.confirms = trial.prove;
  Report report = run_trial(recording, asked);
  if (!trial.check && !report.original.stop) report.proof.reset();
  Json json = to_json(report);
  json["text"] = to_text(report);
  json["rules"] = kVerdictRules;
  return json;
}

std::vector<std::string> split_paths(std::string_view list) {
  std::vector<std::string> paths;
  std::string path;
  int depth = 0;
  bool is_quoted = false;
  for (const char letter : list) {
    if (letter == ',' && depth <= 0 && !is_quoted) {
      paths.push_back(std::exchange(path, {}));
      continue;
    }
    path += letter;
    if (letter == '"') is_quoted = !is_quoted;
    if (!is_quoted && std::string_view("<([{").find(letter) != list.npos) ++depth;
    if (!is_quoted && std::string_view(">)]}").find(letter) != list.npos) --depth;
  }
  if (!path.empty()) paths.push_back(path);
  return paths;
}

void Case::judge(Json new_report) {
  report = std::move(new_report);
  const Json& proof = report.at("proof");
  const bool is_a_proof = !proof.is_null() && !is(proof.at("verdict"), Verdict::kNotReproduced);
  const bool is_patched = !report.at("patched").is_null();
  const Json& subject = report.at(is_patched ? "patched" : "original");
  const Json& check = subject.at("check");
  const std::string text = report.at("text");
  const bool is_of_a_crash = !report.at("original").at("stop").is_null();
  has_check = !check.is_null();
  verdict = (is_a_proof ? proof : report).at("verdict");
  summary =
      is_a_proof ? proof.at("explanation").get<std::string>() : text.substr(0, text.find('\n'));

  outcome = kFailed;
  if (is(verdict, Verdict::kDiverged)) {
    outcome = kError;
  } else if (is(verdict, Verdict::kInconclusive)) {
    outcome = kInconclusive;
  } else if (is_patched && !subject.at("stop").is_null()) {
    summary = "The game " + subject.at("stop").at("how").get<std::string>();
  } else if (has_check && !check.at("first_failure").is_null()) {
    summary = failure_of(check);
  } else if (is_a_proof) {
    if (is(verdict, Verdict::kProved)) outcome = kPassed;
  } else if (const Json& cut = report.at("cut_short");
             !cut.is_null() && (has_check || is_of_a_crash)) {
    outcome = kInconclusive;
    summary = cut.at("reason");
  } else if (!has_check) {
    if (is(verdict, Verdict::kIdentical) || is(verdict, Verdict::kEquivalent) || is_of_a_crash)
      outcome = kPassed;
  } else {
    const uint64_t exercised = check.at("exercised");
    summary = fmt::format("The check was exercised {} times.", exercised);
    if (exercised > 0) outcome = kPassed;
  }
  if (is_patched && !is_a_proof && outcome != kError && outcome != kInconclusive)
    summary += limit_of(report, summary);
  if (outcome == kPassed && text.find(kFilesNotice) != std::string::npos)
    summary += fmt::format(" {}.", kFilesNotice);
}

std::string_view name_of(Case::Outcome outcome) {
  constexpr std::string_view kNames[] = {"passed", "failed", "inconclusive", "error"};
  return kNames[static_cast<int>(outcome)];
}

size_t count(const std::vector<Case>& cases, Case::Outcome outcome) {
  return std::ranges::count(cases, outcome, &Case::outcome);
}

Json to_json(const std::vector<Case>& cases) {
  Json json{{"passed", count(cases, kPassed)},
            {"failed", count(cases, kFailed)},
            {"inconclusive", count(cases, kInconclusive)},
            {"errors", count(cases, kError)},
            {"cases", Json::array()}};
  for (const Case& one : cases) {
    json["cases"].push_back({{"name", one.name},
                             {"outcome", name_of(one.outcome)},
                             {"verdict", one.verdict},
                             {"check", one.check_name.empty() ? Json() : Json(one.check_name)},
                             {"summary", one.summary},
                             {"seconds", one.seconds},
                             {"report", one.report}});
  }
  return json;
}

}  // namespace tickrec::rerun
