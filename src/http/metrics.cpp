#include "http/metrics.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/text.hpp"

namespace tickrec::http {
namespace {

std::string as_label_value(std::string_view value) {
  std::string text = "\"";
  for (const char letter : printable(value)) {
    if (letter == '"' || letter == '\\') text += '\\';
    text += letter;
  }
  return text + '"';
}

}  // namespace

void Metrics::gauge(std::string_view name, std::string_view help, double value,
                    const Labels& labels) {
  add(fmt::format("tickrec_{}", name), "gauge", help, value, labels);
}

void Metrics::counter(std::string_view name, std::string_view help, double value,
                      const Labels& labels) {
  add(fmt::format("tickrec_{}_total", name), "counter", help, value, labels);
}

void Metrics::add(const std::string& name, std::string_view type, std::string_view help,
                  double value, const Labels& labels) {
  std::string& family = families_[name];
  if (family.empty()) family = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
  family += name;
  char separator = '{';
  for (const auto& [label, text] : labels) {
    family += fmt::format("{}{}={}", std::exchange(separator, ','), label, as_label_value(text));
  }
  family += fmt::format("{} {}\n", labels.empty() ? "" : "}", value);
}

std::string Metrics::text() const {
  std::string text;
  for (const auto& [name, family] : families_) text += family;
  return text;
}

}  // namespace tickrec::http
