#include "rerun/trial/junit.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.hpp"

namespace tickrec::rerun {
namespace {

using enum Case::Outcome;

// printable() leaves only two characters that XML 1.0 forbids, even as references.
std::string xml_line(std::string_view line) {
  constexpr std::pair<std::string_view, std::string_view> kEscapes[] = {
      {"&", "&amp;"},   {"<", "&lt;"},         {">", "&gt;"},
      {"\"", "&quot;"}, {"\uFFFE", "\\ufffe"}, {"\uFFFF", "\\uffff"}};
  const std::string safe = printable(line);
  std::string escaped;
  for (std::string_view rest = safe; !rest.empty();) {
    const auto* const escape = std::ranges::find_if(
        kEscapes, [&](const auto& candidate) { return rest.starts_with(candidate.first); });
    const bool is_plain = escape == std::end(kEscapes);
    escaped += is_plain ? rest.substr(0, 1) : escape->second;
    rest.remove_prefix(is_plain ? 1 : escape->first.size());
  }
  return escaped;
}

std::string xml_lines(std::string_view text) {
  std::string escaped;
  for (size_t end = 0; (end = text.find('\n')) != std::string_view::npos;
       text.remove_prefix(end + 1))
    escaped += xml_line(text.substr(0, end)) + '\n';
  return escaped + xml_line(text);
}

std::string junit_case(const Case& one) {
  std::string text = fmt::format(R"(  <testcase classname="tickrec" name="{}" time="{:.3f}">)",
                                 xml_line(one.name), one.seconds);
  if (one.outcome != kPassed) {
    text += fmt::format(R"(<{0} type="{1}" message="{2}">{3}</{0}>)",
                        one.outcome == kFailed ? "failure" : "error", xml_line(one.verdict),
                        xml_line(one.summary),
                        xml_lines(one.report.is_null() ? "" : one.report.value("text", "")));
  }
  return text + "</testcase>\n";
}

}  // namespace

std::string to_junit(const std::vector<Case>& cases) {
  std::string text = fmt::format(
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n"
      "<testsuite name=\"tickrec\" tests=\"{}\" failures=\"{}\" errors=\"{}\" skipped=\"0\">\n",
      cases.size(), count(cases, kFailed), count(cases, kError) + count(cases, kInconclusive));
  for (const Case& one : cases) text += junit_case(one);
  return text + "</testsuite>\n";
}

}  // namespace tickrec::rerun
