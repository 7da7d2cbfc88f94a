#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "format/records.hpp"
#include "protocol/gateway.pb.h"

namespace tickrec::cli {

// Rows in aligned columns, on standard output. Every cell is made printable.
class Table {
 public:
  void add(std::vector<std::string> cells);
  // A label and its value, unless that is empty.
  void add_field(std::string label, std::string value);
  void print(std::string_view indent = "") const;

 private:
  std::vector<std::vector<std::string>> rows_;
};

// "12 min ago".
std::string ago(int64_t unix_ms, int64_t now_unix_ms);
// "0-899, 1200-4410", or "none".
template <typename Ranges>
std::string step_list(const Ranges& ranges) {
  std::string list;
  for (const format::Steps& steps : ranges) {
    list += fmt::format("{}{}-{}", list.empty() ? "" : ", ", steps.first(), steps.last());
  }
  return list.empty() ? "none" : list;
}
// "alpha, beta, gamma".
template <typename Recorders>
std::string machine_list(const Recorders& recorders) {
  std::string list;
  for (const auto& recorder : recorders) list += (list.empty() ? "" : ", ") + recorder.machine();
  return list;
}
// Enough of an id to name it in a command.
std::string short_id(BytesView id);
// On standard error, if any recorder is silent.
void warn_of_silence(unsigned silent_recorders);
// The same, if the ledger has not confirmed an answer.
void warn_unless_confirmed(const protocol::AsOf& as_of);
// Of a released mark: "until 2027-01-15 09:30 UTC", or "no: purged".
std::string restorable(const protocol::MarkSummary& mark);

}  // namespace tickrec::cli
