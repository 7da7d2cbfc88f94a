#include "state/types/rename.hpp"

#include <set>
#include <utility>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec::types {
namespace {

std::string without_outer_spaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return std::string(text.substr(0, text.find_last_not_of(" \t") + 1));
}

// g++ writes `Meter<unsigned long, 2>` as `Meter<long unsigned int, 2>`.
std::string in_one_spelling(std::string_view name) {
  std::string spelt;
  std::multiset<std::string_view> words;
  for (size_t first = 0; first <= name.size();) {
    const size_t end = std::min(name.find_first_of(" <>,*&:()", first), name.size());
    words.insert(name.substr(first, end - first));
    first = end + 1;
    if (name.substr(end).starts_with(' ')) continue;
    if (words.contains("long") || words.contains("short") || words.contains("unsigned"))
      words.erase("int");
    for (const std::string_view word : std::exchange(words, {})) spelt += word;
    spelt += name.substr(end, 1);
  }
  return spelt;
}

bool is_meant(const std::string& typed, const std::string& name) {
  const auto is_end_of = [](const std::string& end, const std::string& whole) {
    return whole == end || whole.ends_with("::" + end);
  };
  return typed.ends_with('>') ? is_end_of(in_one_spelling(typed), in_one_spelling(name))
                              : is_end_of(typed, name);
}

const std::string& declarer_of(const Field& field, const Type& owner) {
  return field.declarer.empty() ? owner.name : field.declarer;
}

}  // namespace

Rename Rename::parse(std::string_view text) {
  const size_t equals = text.rfind('='), scope = text.rfind("::", equals);
  Rename rename;
  if (equals != text.npos && scope != text.npos) {
    rename = {without_outer_spaces(text.substr(0, scope)),
              without_outer_spaces(text.substr(scope + 2, equals - scope - 2)),
              without_outer_spaces(text.substr(equals + 1))};
    if (rename.to.starts_with(rename.type + "::")) rename.to.erase(0, rename.type.size() + 2);
  }
  if (rename.type.empty() || rename.from.empty() ||
      (rename.from + rename.to).find_first_of(" \t\r\n=") != std::string::npos)
    fail(Cause::kInvalid, "'{}' is not like Enemy::hp=health", printable(text));
  return rename;
}

bool Rename::is_about(const Type& candidate, std::string_view name) const {
  for (const Field& field : candidate.fields) {
    if (field.name == name && is_meant(type, declarer_of(field, candidate))) return true;
  }
  return candidate.enumerator_value(name) != nullptr && is_meant(type, candidate.name);
}

bool Rename::apply_to(Type& candidate) const {
  bool is_found = false;
  const auto replace = [&](std::string& name) {
    if (name != from) return;
    name = to.empty() ? "(" + from + ")" : to;
    is_found = true;
  };
  for (Field& field : candidate.fields) {
    if (is_meant(type, declarer_of(field, candidate))) replace(field.name);
  }
  for (auto& [name, value] : candidate.enumerators) {
    if (is_meant(type, candidate.name)) replace(name);
  }
  return is_found;
}

}  // namespace tickrec::types
