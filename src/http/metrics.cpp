#include "http/metrics.hpp"

#include <fmt/format.h>

#include <cmath>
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

void Metrics::histogram(std::string_view name, std::string_view help,
                        const std::map<double, uint64_t>& counts, double sum) {
  const std::string family = fmt::format("tickrec_{}", name);
  double so_far = 0;
  for (const auto& [bound, count] : counts) {
    so_far += static_cast<double>(count);
    const Labels labels{{"le", std::isinf(bound) ? "+Inf" : fmt::format("{}", bound)}};
    add(family, "histogram", help, so_far, labels, "_bucket");
  }
  add(family, "histogram", help, sum, {}, "_sum");
  add(family, "histogram", help, so_far, {}, "_count");
}

void Metrics::add(const std::string& name, std::string_view type, std::string_view help,
                  double value, const Labels& labels, std::string_view ending) {
  std::string& family = families_[name];
  if (family.empty()) family = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
  family.append(name).append(ending);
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
