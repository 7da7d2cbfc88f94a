#include "game/instrument/link_map.hpp"

#include <algorithm>
#include <charconv>
#include <optional>
#include <utility>

namespace tickrec::marks {
namespace {

std::string_view take_until(std::string_view& text, char end) {
  const std::string_view start = text.substr(0, text.find(end));
  text.remove_prefix(std::min(text.find_first_not_of(end, start.size()), text.size()));
  return start;
}

std::optional<uint64_t> take_number(std::string_view& line) {
  if (!line.starts_with("0x")) return std::nullopt;
  const std::string_view digits = take_until(line, ' ').substr(2);
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, 16);
  return error == std::errc() && end == digits.end() ? std::optional(number) : std::nullopt;
}

}  // namespace

// A line that is not indented starts an output section. One that is indented by a space names an
// input section. Its address, size and object follow, on the next line if the name is long.
std::vector<LinkedSection> read_link_map(std::string_view map) {
  map.remove_prefix(std::min(map.find("Linker script and memory map\n"), map.size()));
  std::vector<LinkedSection> sections;
  std::string_view output, long_name;
  while (!map.empty()) {
    std::string_view line = take_until(map, '\n'), name = std::exchange(long_name, {});
    if (!line.starts_with(' ')) {
      output = take_until(line, ' ');
      continue;
    }
    const bool has_name = !line.starts_with("  ");
    take_until(line, ' ');
    if (has_name) name = take_until(line, ' ');
    if (line.empty()) long_name = name;
    if (name.empty() || name == "*fill*") continue;
    const std::optional<uint64_t> address = take_number(line), size = take_number(line);
    if (address && size && *size > 0 && !line.empty())
      sections.push_back({output, name, line, *address, *size});
  }
  return sections;
}

}  // namespace tickrec::marks
