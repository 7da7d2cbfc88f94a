#include "rerun/checks/lua_conditions.hpp"

#include <algorithm>
#include <set>
#include <vector>

#include "base/error.hpp"
#include "rerun/checks/lua_enums.hpp"
#include "rerun/checks/lua_plumbing.hpp"
#include "state/scripts/tokens.hpp"

namespace tickrec::rerun {
namespace {

bool is_among(std::string_view token, std::initializer_list<std::string_view> tokens) {
  return std::ranges::count(tokens, token) > 0;
}

// Whether an expression ends between the two tokens, other than at a bracket or a comma.
bool ends_between(std::string_view previous, std::string_view token) {
  const bool has_operand = scripts::is_name(previous) || scripts::is_literal(previous) ||
                           is_among(previous, {")", "]", "}", "...", "end"});
  return has_operand &&
         (scripts::is_name(token) ||
          is_among(token, {";", "::", "break", "do", "else", "elseif", "end", "for", "function",
                           "goto", "if", "local", "repeat", "return", "then", "until", "while"}));
}

using Tokens = std::vector<std::string_view>;

// The variables, and elements of variables, that a source calculates with or orders.
class Quantities {
 public:
  explicit Quantities(const Tokens& tokens) : tokens_(tokens) {
    for (size_t i = 0; i < tokens.size(); ++i) {
      const size_t end = end_of_variable(i);
      if (end > i && (is_arithmetic(at(i - 1)) || is_arithmetic(at(end)))) names_.insert(tokens[i]);
    }
  }

  // The end of one that starts at that token, or else that token.
  size_t end_of(size_t first) const {
    return names_.contains(at(first)) ? end_of_variable(first) : first;
  }

 private:
  static bool is_arithmetic(std::string_view token) {
    return is_among(token, {"+", "-", "*", "/", "//", "%", "<", "<=", ">", ">="});
  }
  std::string_view at(size_t index) const { return index < tokens_.size() ? tokens_[index] : ""; }

  size_t end_of_variable(size_t first) const {
    if (!scripts::is_name(at(first)) || is_among(at(first - 1), {".", ":"})) return first;
    size_t end = first + 1;
    for (int depth = 0; end < tokens_.size() && (depth > 0 || at(end) == "["); ++end)
      depth += at(end) == "[" ? 1 : at(end) == "]" ? -1 : 0;
    return is_among(at(end), {".", ":", "(", "{"}) ? first : end;
  }

  const Tokens& tokens_;
  std::set<std::string_view> names_;
};

// What is open within one pair of brackets, or one block.
struct Level {
  size_t operand_token = 0,
         operand_offset = 0;  // Where the latest operand of `and` or `or` begins.
  bool is_in_condition = false;
};

template <int Operand>
int pass_on(lua_State* lua) {
  lua_settop(lua, Operand);
  refuse_zero(lua, Operand);
  return 1;
}

}  // namespace

void refuse_zero(lua_State* lua, int condition) {
  const int type = lua_type(lua, condition);
  const EnumValue* const named = type == LUA_TUSERDATA ? enum_at(lua, condition) : nullptr;
  if (named != nullptr ? named->number == 0
                       : type == LUA_TNUMBER && lua_tonumber(lua, condition) == 0) {
    fail(Cause::kInvalid,
         "this condition is 0, which C takes for false and Lua for true; write `~= 0`, or `~= nil` "
         "to ask whether it is there");
  }
}

std::string with_guarded_conditions(std::string_view source) {
  const Tokens tokens = scripts::tokens_of(source);
  const Quantities quantities(tokens);
  std::string guarded;
  std::vector<Level> levels(1);
  const auto guard_operand = [&](size_t end) {
    if (quantities.end_of(levels.back().operand_token) == end) return;
    guarded.insert(levels.back().operand_offset, fmt::format(" {}(", kConditionFunction)) += ')';
  };
  std::string_view previous = source.substr(0, 0);
  for (size_t i = 0; i < tokens.size(); previous = tokens[i++]) {
    const std::string_view token = tokens[i];
    const bool ends = ends_between(previous, token);
    if (token == "and" || (levels.back().is_in_condition && (ends || token == "or")))
      guard_operand(i);
    if (ends) levels.back().is_in_condition = false;
    guarded.append(previous.end(), token.end());
    if (is_among(token, {"(", "[", "{", "function", "do", "if"})) levels.emplace_back();
    if (is_among(token, {")", "]", "}", "end"}) && levels.size() > 1) levels.pop_back();
    // Only `^` binds more tightly, and its right operand is just what `not` would have taken.
    if (token == "not" && quantities.end_of(i + 1) == i + 1)
      guarded += fmt::format(" {}^", kConditionMark);
    const bool begins_condition = is_among(token, {"if", "elseif", "while", "until"});
    if (begins_condition ||
        is_among(token, {"(", "[", "{", ",", ";", "=", "return", "in", "and", "or"}))
      levels.back() = {i + 1, guarded.size(), begins_condition || levels.back().is_in_condition};
  }
  if (levels.back().is_in_condition) guard_operand(tokens.size());
  return guarded;
}

void open_conditions(lua_State* lua) {
  lua_register(lua, kConditionFunction, guarded<pass_on<1>>);
  constexpr luaL_Reg kMethods[] = {{"__pow", guarded<pass_on<2>>}, {}};
  define_type(lua, kConditionMark, kMethods);
  lua_newtable(lua);
  luaL_setmetatable(lua, kConditionMark);
  lua_setglobal(lua, kConditionMark);
}

}  // namespace tickrec::rerun
