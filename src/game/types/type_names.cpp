#include "game/types/type_names.hpp"

#include <algorithm>
#include <array>
#include <cctype>
#include <string>

namespace tickrec::types {
namespace {

bool is_in_identifier(char c) {
  return std::isalnum(static_cast<unsigned char>(c)) != 0 || c == '_';
}

// Whether `name` is a whole word of `text`, and what follows it `fits`.
bool has_word(std::string_view text, std::string_view name, const auto& fits) {
  if (name.empty()) return false;
  for (size_t at = text.find(name); at != std::string_view::npos; at = text.find(name, at + 1)) {
    const std::string_view rest = text.substr(at + name.size());
    const bool is_whole = (at == 0 || !is_in_identifier(text[at - 1])) &&
                          (rest.empty() || !is_in_identifier(rest[0]));
    if (is_whole && fits(rest)) return true;
  }
  return false;
}

}  // namespace

std::string_view short_name(std::string_view name) {
  name = name.substr(0, name.find('<'));
  return name.substr(name.rfind(':') + 1);
}

std::vector<std::string_view> template_arguments(std::string_view name) {
  std::vector<std::string_view> arguments;
  size_t begin = std::min(name.find('<'), name.size()) + 1;
  int depth = 0;
  for (size_t at = begin; at < name.size() && depth >= 0; ++at) {
    depth += name[at] == '<' || name[at] == '(' ? 1 : 0;
    depth -= name[at] == '>' || name[at] == ')' ? 1 : 0;
    if (depth > 0 || (depth == 0 && name[at] != ',')) continue;
    std::string_view argument = name.substr(begin, at - begin);
    if (argument.starts_with(' ')) argument.remove_prefix(1);
    if (argument.ends_with(' ')) argument.remove_suffix(1);
    arguments.push_back(argument);
    begin = at + 1;
  }
  return arguments;
}

std::string without_places(std::string name) {
  constexpr std::string_view kLambda = "(lambda at ";
  for (size_t at = 0; (at = name.find(kLambda, at)) != std::string::npos; ++at)
    name.replace(at, name.find(')', at) - at, "(lambda");
  return name;
}

bool mentions(std::string_view text, std::string_view name, std::string_view next) {
  return has_word(text, name, [&](std::string_view rest) { return rest.starts_with(next); });
}

bool names_a_count(std::string_view enumerator) {
  std::string words;
  char last = 0;
  for (const char c : enumerator) {
    if (c >= 'A' && c <= 'Z' && last >= 'a' && last <= 'z') words += ' ';
    words += c == '_' ? ' ' : static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
    last = c;
  }
  return words.starts_with("n ") ||
         std::ranges::any_of(std::array{"cnt", "count", "last", "max", "num", "number of",
                                        "sentinel", "size", "total"},
                             [&](const char* word) { return mentions(words, word); });
}

bool holds_by_value(std::string_view type, std::string_view name) {
  if (type.starts_with("function<") || type.starts_with("span<")) return false;
  return has_word(type, name, [](std::string_view rest) {
    if (rest.starts_with(" const")) rest.remove_prefix(6);
    if (rest.starts_with(' ')) rest.remove_prefix(1);
    return !rest.starts_with('*') && !rest.starts_with('&') && !rest.starts_with("::");
  });
}

bool is_vector_of_pointers_to(std::string_view type, std::string_view name) {
  const std::string_view element = type.substr(0, type.find(','));
  return element.starts_with("vector<") && std::ranges::count(element, '<') == 1 &&
         (mentions(element, name, "*") || mentions(element, name, " *"));
}

bool points_to_field_of(std::string_view type, std::string_view name) {
  return has_word(type, name, [](std::string_view rest) {
    return rest.starts_with("::*") && !rest.starts_with("::*)(") && !rest.starts_with("::*(");
  });
}

bool points_to_method_of(std::string_view type, std::string_view name) {
  return mentions(type, name, "::*)(") || mentions(type, name, "::*(");
}

bool has_pointer_keys(std::string_view type) {
  for (size_t at = 0; (at = type.find('<', at)) != std::string_view::npos; ++at) {
    if (!type.substr(0, at).ends_with("map") && !type.substr(0, at).ends_with("set")) continue;
    int depth = 0;
    for (const char c : type.substr(at + 1)) {
      if (c == '*') return true;
      depth += c == '<' || c == '(' ? 1 : 0;
      depth -= c == '>' || c == ')' ? 1 : 0;
      if (depth < 0 || (depth == 0 && c == ',')) break;
    }
  }
  return false;
}

}  // namespace tickrec::types
