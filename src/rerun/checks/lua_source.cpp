#include "rerun/checks/lua_source.hpp"

#include <fmt/ranges.h>

#include <array>
#include <vector>

#include "rerun/checks/lua_conditions.hpp"
#include "rerun/checks/lua_equality.hpp"
#include "rerun/checks/lua_own_tables.hpp"
#include "rerun/checks/lua_unsigned.hpp"
#include "state/scripts/tokens.hpp"

namespace tickrec::rerun {
namespace {

constexpr std::array kHelpers = {kKeyFunction, kEqualsMark, kDiffersMark, kLiteralFunction,
                                 kConditionFunction};

// Whether a table after that token, in a source that compiles, is a call's argument: `f{...}`.
bool ends_a_callee(std::string_view token) {
  return scripts::is_name(token) || scripts::is_literal(token) || token == ")" || token == "]" ||
         token == "}";
}

}  // namespace

std::string adapted_source(lua_State* lua, std::string_view written) {
  const std::string guarded = with_guarded_conditions(lua, written);
  const std::string_view source = guarded;
  // As locals, so that they are found whatever the check makes of `_ENV`.
  std::string adapted = fmt::format("local {0} = {0};", fmt::join(kHelpers, ","));
  std::string_view previous = source.substr(0, 0);
  std::vector<bool> are_arguments;  // Of the tables that are open.
  for (const std::string_view token : scripts::tokens_of(source)) {
    adapted.append(previous.end(), token.begin());
    if (token == "==" || token == "~=") {
      adapted.append(" >").append(token == "==" ? kEqualsMark : kDiffersMark).append("<");
    } else if (token == "[") {
      adapted.append(token).append(kKeyFunction).append("(");
    } else if (token == "]") {
      adapted += ")]";
    } else if (token == "{") {
      are_arguments.push_back(ends_a_callee(previous));
      adapted.append(are_arguments.back() ? "(" : "").append(kBeforeOwnTable).append(token);
    } else if (token == "}" && !are_arguments.empty()) {
      adapted += are_arguments.back() ? "})" : "}";
      are_arguments.pop_back();
    } else {
      adapted += as_large_numeral(token).value_or(std::string(token));
    }
    previous = token;
  }
  return adapted;
}

}  // namespace tickrec::rerun
