#include "state/types/path.hpp"

#include <charconv>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec::types {

std::vector<PathPart> parse_path(std::string_view path, EveryIndex every) {
  const auto malformed = [path] {
    fail(Cause::kInvalid, "'{}' is not a path; one looks like enemies[412].health",
         printable(path));
  };
  std::vector<PathPart> parts;
  for (std::string_view rest = path; !rest.empty();) {
    if (every == EveryIndex::kAllowed && rest.starts_with("[]")) {
      parts.push_back({.index = PathPart::kEveryIndex});
      rest.remove_prefix(2);
      continue;
    }
    if (rest.front() == '[') {
      int64_t index = 0;
      const auto [end, error] = std::from_chars(rest.data() + 1, rest.end(), index);
      if (error != std::errc() || index < 0 || end == rest.end() || *end != ']') malformed();
      parts.push_back({.index = index});
      rest = {end + 1, rest.end()};
      continue;
    }
    if (parts.empty() == (rest.front() == '.')) malformed();
    if (!parts.empty()) rest.remove_prefix(1);
    const std::string_view name = rest.substr(0, rest.find_first_of(".[]"));
    if (name.empty()) malformed();
    parts.push_back({name});
    rest.remove_prefix(name.size());
  }
  return parts;
}

void append(std::string& path, const PathPart& part) {
  if (part.is_index()) {
    ((path += '[') += std::to_string(part.index)) += ']';
  } else {
    (path += '.') += part.name;
  }
}

std::string finish_path(std::string path) {
  if (path.starts_with('.')) path.erase(0, 1);
  return path;
}

}  // namespace tickrec::types
