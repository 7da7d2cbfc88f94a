#include "cli/table.hpp"

#include <fmt/chrono.h>

#include <algorithm>

#include "base/text.hpp"

namespace tickrec::cli {
namespace {

// In characters, which is near enough to columns.
size_t width_of(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xC0) != 0x80; });
}

}  // namespace

void Table::add(std::vector<std::string> cells) {
  for (std::string& cell : cells) cell = printable(cell);
  rows_.push_back(std::move(cells));
}

void Table::add_field(std::string label, std::string value) {
  if (!value.empty()) add({std::move(label), std::move(value)});
}

void Table::print(std::string_view indent) const {
  std::vector<size_t> widths;
  for (const std::vector<std::string>& row : rows_) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], width_of(row[i]));
  }
  for (const std::vector<std::string>& row : rows_) {
    std::string line(indent);
    for (size_t i = 0; i < row.size(); ++i) {
      line += row[i];
      if (i + 1 < row.size()) line.append(widths[i] - width_of(row[i]) + 2, ' ');
    }
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

std::string ago(int64_t unix_ms, int64_t now_unix_ms) {
  const std::chrono::seconds age(std::max<int64_t>(now_unix_ms - unix_ms, 0) / 1000);
  return age.count() == 0 ? "just now" : format_duration(age) + " ago";
}

std::string short_id(BytesView id) { return to_hex(id.substr(0, 6)); }

void warn_of_silence(unsigned silent_recorders) {
  if (silent_recorders == 0) return;
  std::fflush(stdout);
  fmt::print(stderr, "{} of the recorders cannot be heard, so this may be incomplete.\n",
             silent_recorders);
}

void warn_unless_confirmed(const protocol::AsOf& as_of) {
  if (as_of.confirmed()) return;
  std::fflush(stdout);
  const auto time =
      std::chrono::ceil<std::chrono::seconds>(std::chrono::milliseconds(as_of.stale_ms()));
  fmt::print(stderr,
             "The ledger has not confirmed this, so it may lack {}; see 'tickrec status'.\n",
             as_of.has_stale_ms() ? "the edits and releases of the last " + format_duration(time)
                                  : "edits and releases");
}

std::string restorable(const protocol::MarkSummary& mark) {
  if (mark.restorable_until_unix_ms() == 0) return "no: purged";
  return fmt::format("until {:%Y-%m-%d %H:%M} UTC",
                     fmt::gmtime(mark.restorable_until_unix_ms() / 1000));
}

}  // namespace tickrec::cli
