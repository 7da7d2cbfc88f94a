#include "rerun/checks/batch.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.hpp"

namespace tickrec::rerun {
namespace {

using enum Case::Outcome;

std::string xml(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    const bool is_markup = c == '<' || c == '>' || c == '&' || c == '"';
    escaped += is_markup ? fmt::format("&#{};", int{c}) : std::string(1, c);
  }
  return escaped;
}

std::string junit_case(const Case& one) {
  constexpr const char* kElements[] = {nullptr, "failure", "skipped", "error"};
  std::string text = fmt::format(R"(  <testcase classname="tickrec" name="{}" time="{:.3f}">)",
                                 xml(printable(one.name)), one.seconds);
  if (const char* const element = kElements[static_cast<int>(one.outcome)]) {
    text += fmt::format(R"(<{0} message="{1}">{2}</{0}>)", element, xml(one.summary),
                        xml(one.report.is_null() ? "" : one.report.value("text", "")));
  }
  return text + "</testcase>\n";
}

}  // namespace

void Case::judge(Json new_report) {
  report = std::move(new_report);
  const std::string verdict = report.at("verdict");
  const std::string text = report.at("text");
  const Json& subject = report.at(report.at("patched").is_null() ? "original" : "patched");
  const Json& check = subject.at("check");
  has_check = !check.is_null();
  summary = text.substr(0, text.find('\n'));

  // A recorded crash is the bug, so a build that gets past it differs and is right to.
  const bool recorded_a_crash = !report.at("original").at("stop").is_null();
  if (verdict == "diverged" || verdict == "inconclusive") {
    outcome = kError;
  } else if (!subject.at("stop").is_null()) {
    outcome = kFailed;
    summary = "The game " + subject.at("stop").at("how").get<std::string>();
  } else if (!has_check) {
    outcome = verdict == "identical" || recorded_a_crash ? kPassed : kFailed;
  } else if (check.at("outcome") == "failed") {
    outcome = kFailed;
    summary = fmt::format("Step {}: {}", check.at("first_failure").get<uint64_t>(),
                          check.at("message").get<std::string>());
  } else {
    outcome = check.at("outcome") == "passed" ? kPassed : kSkipped;
    summary =
        fmt::format("The check was exercised {} times.", check.at("exercised").get<uint64_t>());
  }
}

std::string_view name_of(Case::Outcome outcome) {
  constexpr std::string_view kNames[] = {"passed", "failed", "skipped", "error"};
  return kNames[static_cast<int>(outcome)];
}

size_t count(const std::vector<Case>& cases, Case::Outcome outcome) {
  return std::ranges::count(cases, outcome, &Case::outcome);
}

Json to_json(const std::vector<Case>& cases) {
  Json json{{"passed", count(cases, kPassed)},
            {"failed", count(cases, kFailed)},
            {"skipped", count(cases, kSkipped)},
            {"errors", count(cases, kError)},
            {"cases", Json::array()}};
  for (const Case& one : cases) {
    json["cases"].push_back({{"name", one.name},
                             {"outcome", name_of(one.outcome)},
                             {"summary", one.summary},
                             {"seconds", one.seconds},
                             {"report", one.report}});
  }
  return json;
}

std::string to_junit(const std::vector<Case>& cases) {
  std::string text = fmt::format(
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n"
      "<testsuite name=\"tickrec\" tests=\"{}\" failures=\"{}\" errors=\"{}\" skipped=\"{}\">\n",
      cases.size(), count(cases, kFailed), count(cases, kError), count(cases, kSkipped));
  for (const Case& one : cases) text += junit_case(one);
  return text + "</testsuite>\n";
}

}  // namespace tickrec::rerun
