#include "base/text.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

#include "base/limits.hpp"

namespace tickrec {
namespace {

struct Unit {
  std::string_view name;
  double scale;
};

constexpr std::array<Unit, 5> kSizes{
    {{"B", 1}, {"kB", 1e3}, {"MB", 1e6}, {"GB", 1e9}, {"TB", 1e12}}};
constexpr std::array<Unit, 9> kOtherSizes{{{"", 1},
                                           {"k", 1e3},
                                           {"M", 1e6},
                                           {"G", 1e9},
                                           {"T", 1e12},
                                           {"KiB", 0x1p10},
                                           {"MiB", 0x1p20},
                                           {"GiB", 0x1p30},
                                           {"TiB", 0x1p40}}};
constexpr std::array<Unit, 5> kDurations{
    {{"ms", 1}, {"s", 1e3}, {"min", 60e3}, {"h", 3600e3}, {"d", 86400e3}}};
constexpr std::array<Unit, 4> kOtherDurations{
    {{"m", 60e3}, {"day", 86400e3}, {"days", 86400e3}, {"w", 604800e3}}};

std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  const std::string trimmed = boost::trim_copy(std::string(text));
  const char* const end = trimmed.data() + trimmed.size();
  double number = 0;
  const auto [rest, error] = std::from_chars(trimmed.data(), end, number);
  const std::string name = boost::trim_copy(std::string(rest, end));
  const auto unit =
      std::ranges::find_if(units, [&](const Unit& u) { return boost::iequals(u.name, name); });
  if (error != std::errc() || unit == units.end()) return std::nullopt;
  const double value = number * unit->scale;
  if (value >= 0 && value < 0x1p62) return std::llround(value);
  return std::nullopt;
}

std::string format_quantity(double value, std::span<const Unit> units) {
  Unit best = units.front();
  for (const Unit& unit : units) {
    if (value >= unit.scale) best = unit;
  }
  const double scaled = value / best.scale;
  return fmt::format("{:.{}f} {}", scaled, scaled < 10 && best.scale > 1 ? 1 : 0, best.name);
}

bool steers_terminal(char32_t code) {
  return code < 0x20 || (code >= 0x7f && code < 0xa0) || (code >= 0x2028 && code <= 0x202e) ||
         (code >= 0x2066 && code <= 0x2069);
}

}  // namespace

std::string printable(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string safe;
  for (const char *at = text.data(), *end = at + text.size(); at != end;) {
    const char* const start = at;
    const utf::code_point code = utf::utf_traits<char>::decode(at, end);
    if (code == utf::illegal || code == utf::incomplete) {
      safe += fmt::format("\\x{:02x}", static_cast<uint8_t>(*start));
      at = start + 1;
    } else if (steers_terminal(code)) {
      safe += code == '\n' ? "\\n" : fmt::format("\\u{:04x}", code);
    } else {
      safe.append(start, at);
    }
  }
  return safe;
}

void check_text(std::string_view what, std::string_view text, uint64_t limit) {
  limits::check_bytes(what, text.size(), limit);
  if (boost::locale::conv::utf_to_utf<char>(text.begin(), text.end()) != text) {
    fail(Cause::kInvalid, "{} must be UTF-8, and '{}' is not", what, printable(text));
  }
}

uint64_t parse_whole_number(std::string_view text, std::string_view what) {
  uint64_t value = 0;
  const char* const last = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data(), last, value);
  if (error == std::errc() && end == last) return value;
  fail(Cause::kInvalid, "{}: '{}' is not a whole number", what, printable(text));
}

uint64_t parse_size(std::string_view text) {
  if (const auto bytes = parse_quantity(text, kSizes)) return *bytes;
  if (const auto bytes = parse_quantity(text, kOtherSizes)) return *bytes;
  fail(Cause::kInvalid, "'{}' is not a size; write it like 500GB or 1.5 TiB", printable(text));
}

std::string format_size(uint64_t bytes) {
  return format_quantity(static_cast<double>(bytes), kSizes);
}

std::chrono::milliseconds parse_duration(std::string_view text) {
  auto count = parse_quantity(text, kDurations);
  if (!count) count = parse_quantity(text, kOtherDurations);
  if (count) return std::chrono::milliseconds(*count);
  fail(Cause::kInvalid, "'{}' is not a duration; write it like 90s, 10min, 2h or 7d",
       printable(text));
}

std::chrono::milliseconds parse_long_duration(std::string_view text) {
  if (parse_quantity(text, std::array{Unit{"m", 1}})) {
    fail(Cause::kInvalid, "'{}' could mean minutes or months; write it like 3min or 90d",
         printable(text));
  }
  return parse_duration(text);
}

std::string format_duration(std::chrono::milliseconds duration) {
  return format_quantity(static_cast<double>(duration.count()), kDurations);
}

}  // namespace tickrec
