#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace tickrec::http {

// One scrape, in Prometheus's text format. Every name is given the prefix tickrec_.
class Metrics {
 public:
  using Labels = std::map<std::string, std::string>;

  void gauge(std::string_view name, std::string_view help, double value, const Labels& labels = {});
  // The name is given the ending _total.
  void counter(std::string_view name, std::string_view help, double value,
               const Labels& labels = {});
  // `counts` has the values past the bound before and up to each bound, of which the last is
  // infinity.
  void histogram(std::string_view name, std::string_view help,
                 const std::map<double, uint64_t>& counts, double sum);

  std::string text() const;

 private:
  void add(const std::string& name, std::string_view type, std::string_view help, double value,
           const Labels& labels, std::string_view ending = "");

  std::map<std::string, std::string> families_;
};

}  // namespace tickrec::http
