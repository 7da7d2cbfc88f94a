#include "state/types/rename.hpp"

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec::types {
namespace {

std::string without_outer_spaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  return std::string(text.substr(0, text.find_last_not_of(' ') + 1));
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
  if (rename.type.empty() || rename.from.empty())
    fail(Cause::kInvalid, "'{}' is not like Enemy::hp=health", printable(text));
  return rename;
}

bool Rename::apply_to(Type& candidate) const {
  const auto is_meant = [&](const std::string& name) {
    return name == type || name.ends_with("::" + type);
  };
  bool is_found = false;
  const auto replace = [&](std::string& name) {
    if (name != from) return;
    name = to.empty() ? "(" + from + ")" : to;
    is_found = true;
  };
  for (Field& field : candidate.fields) {
    if (is_meant(field.declarer.empty() ? candidate.name : field.declarer)) replace(field.name);
  }
  for (auto& [name, value] : candidate.enumerators) {
    if (is_meant(candidate.name)) replace(name);
  }
  return is_found;
}

}  // namespace tickrec::types
