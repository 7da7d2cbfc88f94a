#include "rerun/checks/lua_conditions.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/error.hpp"
#include "rerun/checks/lua_enums.hpp"
#include "rerun/checks/lua_plumbing.hpp"
#include "rerun/checks/origins.hpp"
#include "state/scripts/tokens.hpp"

namespace tickrec::rerun {
namespace {

using Range = Expressions::Range;

// In the registry. The first three are sets of names.
constexpr const char* kFalseZeros = "tickrec.false_zeros";
constexpr const char* kConsumedFields = "tickrec.consumed_fields";
constexpr const char* kComparedFields = "tickrec.compared_fields";
constexpr const char* kHasUnguardedExpect = "tickrec.has_unguarded_expect";
constexpr char kElementUse = 0;  // By its address.

bool is_arithmetic(std::string_view token) {
  return is_among(token, {"+", "-", "*", "/", "//", "%", "<", "<=", ">", ">="});
}

bool is_equality(std::string_view token) { return token == "==" || token == "~="; }

class Guards {
 public:
  explicit Guards(std::string_view source) : text_(source), source_(source), origins_(source_) {
    for (size_t i = 0; i < source_.size(); ++i) {
      const size_t end = end_of_variable(i);
      if (end > i && (is_arithmetic(at(i - 1)) || is_arithmetic(at(end))))
        quantities_.insert(at(i));
    }
    for (size_t i = 0; i < source_.size(); ++i) find_conditions(i);
    for (size_t i = 0; i < source_.size(); ++i) {
      if (scripts::is_name(at(i))) note_use_of_name(i);
    }
    for (size_t i = 0; i < source_.size(); ++i) {
      if (const ElementUse use = at(i) == "]" ? use_of_element(i) : ElementUse::kUnknown;
          use != ElementUse::kUnknown)
        before_[i] += fmt::format(", {}, {}", kConditionFunction, static_cast<int>(use));
    }
  }

  const Origins& origins() const { return origins_; }
  Origins::Names compared_unasked() const {
    Origins::Names names = compared_names_;
    std::erase_if(names, [&](std::string_view name) { return asked_names_.contains(name); });
    return names;
  }
  bool has_unguarded_expect() const { return has_unguarded_expect_; }

  std::string text() {
    std::string guarded;
    std::string_view previous = text_.substr(0, 0);
    for (size_t i = 0; i < source_.size(); previous = at(i++)) {
      guarded.append(previous.end(), at(i).begin()).append(before_[i]).append(at(i));
      guarded.append(ends_.count(i + 1), ')');
    }
    return guarded;
  }

 private:
  std::string_view at(size_t index) const { return source_.at(index); }

  // Of a variable or an element of one that starts at that token, or else that token.
  size_t end_of_variable(size_t first) const {
    if (!scripts::is_name(at(first)) || is_among(at(first - 1), {".", ":"})) return first;
    size_t end = first + 1;
    while (at(end) == "[") end = source_.partner(end) + 1;
    return is_among(at(end), {".", ":", "(", "{"}) ? first : end;
  }

  void find_conditions(size_t token) {
    const bool is_expected = at(token) == "(" && is_among(at(token - 1), {"expect", "assert"}) &&
                             !is_among(at(token - 2), {"function", ".", ":"});
    const bool is_condition =
        is_expected || is_among(at(token), {"if", "elseif", "while", "until"});
    has_unguarded_expect_ |=
        at(token) == "expect" && (at(token + 1) != "(" || at(token - 1) == ".");
    if (at(token) == "not") guard(source_.negated_from(token + 1), true);
    if (!is_condition && !is_among(at(token), {"(", "[", "{", ",", ";", "=", "return", "in"}))
      return;
    for (const Range operand : source_.operands_from(token + 1)) {
      const bool is_left = at(operand.end) == "and";
      if (is_left || is_condition) guard(operand, is_left || !is_expected);
    }
  }

  void guard(Range operand, bool may_ask_for_presence) {
    const std::vector<std::string_view> operators = source_.operators_in(operand);
    if (std::ranges::any_of(operators, is_comparison) || at(operand.first) == "not") return;
    tested_.insert(operand.end - 1);
    if (may_ask_for_presence && quantities_.contains(at(operand.first)) &&
        end_of_variable(operand.first) == operand.end)
      return;
    // What is never nil can be tested only in C's sense.
    const Origins::Names names = !operators.empty() || scripts::is_numeral(at(operand.first))
                                     ? Origins::Names{Origins::kBits}
                                     : origins_.of(operand);
    if (names.empty()) return;
    before_[operand.first] = fmt::format(" {}('{}', ", kConditionFunction, fmt::join(names, " "));
    ends_.insert(operand.end);
  }

  // Of the path that ends at that token.
  bool is_asked_for(size_t last) const {
    const size_t first = source_.start_of_path(last);
    return at(last + 1) == "or" || (is_equality(at(last + 1)) && at(last + 2) == "nil") ||
           (is_equality(at(first - 1)) && at(first - 2) == "nil") ||
           (at(first - 2) == "type" && at(first - 1) == "(");
  }

  // As in `list[i] ~= list[i + 1]`, where the end of the list is meant to differ.
  bool is_compared_with_neighbour(size_t last) const {
    if (at(last) != "]") return false;
    const size_t first = source_.start_of_path(last), length = source_.partner(last) + 1 - first;
    const auto names_that_list = [&](size_t other) {
      return std::ranges::all_of(std::views::iota(size_t{0}, length),
                                 [&](size_t i) { return at(first + i) == at(other + i); });
    };
    return (is_equality(at(last + 1)) && names_that_list(last + 2)) ||
           (is_equality(at(first - 1)) && names_that_list(source_.start_of_path(first - 2)));
  }

  ElementUse use_of_path(size_t last) const {
    if (is_asked_for(last) || is_among(at(last + 1), {".", ":", "[", "("}))
      return ElementUse::kUnknown;
    if (at(last + 1) == "do" || is_compared_with_neighbour(last)) return ElementUse::kUnknown;
    if (tested_.contains(last)) return ElementUse::kTested;
    return is_equality(at(last + 1)) || is_equality(at(source_.start_of_path(last) - 1))
               ? ElementUse::kCompared
               : ElementUse::kUnknown;
  }

  void note_use_of_name(size_t token) {
    if (is_asked_for(token) || tested_.contains(token)) asked_names_.insert(at(token));
    if (use_of_path(token) == ElementUse::kCompared) compared_names_.insert(at(token));
  }

  ElementUse use_of_element(size_t bracket) const {
    const std::string_view target = origins_.target_of(source_.start_of_path(bracket));
    const bool is_whole_value = !scripts::is_binary_operator(at(bracket + 1)) &&
                                !is_among(at(bracket + 1), {".", ":", "["});
    return is_whole_value && compared_names_.contains(target) && !asked_names_.contains(target)
               ? ElementUse::kCompared
               : use_of_path(bracket);
  }

  const std::string_view text_;
  const Expressions source_;
  const Origins origins_;
  Origins::Names quantities_, asked_names_, compared_names_;
  std::set<size_t> tested_;  // The last tokens of conditions.
  std::map<size_t, std::string> before_;
  std::multiset<size_t> ends_;  // Of guards.
  bool has_unguarded_expect_ = false;
};

bool has(lua_State* lua, const char* set, std::string_view name) {
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, set);
  lua_pushlstring(lua, name.data(), name.size());
  const bool is_there = lua_rawget(lua, -2) != LUA_TNIL;
  lua_pop(lua, 2);
  return is_there;
}

void insert(lua_State* lua, const char* set, std::string_view name) {
  luaL_getsubtable(lua, LUA_REGISTRYINDEX, set);
  lua_pushlstring(lua, name.data(), name.size());
  lua_pushboolean(lua, 1);
  lua_rawset(lua, -3);
  lua_pop(lua, 1);
}

void refuse_false_zero(lua_State* lua, int condition, std::string_view origins) {
  const int type = lua_type(lua, condition);
  const EnumValue* const named = type == LUA_TUSERDATA ? enum_at(lua, condition) : nullptr;
  const auto has_given_one = [&](auto word) {
    const std::string_view name(word.begin(), word.end());
    return name == Origins::kBits || has(lua, kFalseZeros, name);
  };
  if (named != nullptr ? named->number == 0 && named->may_be_a_flag
                       : type == LUA_TNUMBER && lua_tonumber(lua, condition) == 0 &&
                             std::ranges::any_of(origins | std::views::split(' '), has_given_one)) {
    fail(Cause::kInvalid,
         "this condition is 0, which C takes for false and Lua for true; write `~= 0`, or `~= nil` "
         "to ask whether it is there");
  }
}

ElementUse last_element_use(lua_State* lua) {
  lua_rawgetp(lua, LUA_REGISTRYINDEX, &kElementUse);
  const auto use = static_cast<ElementUse>(lua_tointeger(lua, -1));
  lua_pop(lua, 1);
  return use;
}

// Given the origins, and then all the values of the operand.
int pass_on(lua_State* lua) {
  refuse_false_zero(lua, 2, text_at(lua, 1));
  return lua_gettop(lua) - 1;
}

}  // namespace

void open_conditions(lua_State* lua) { lua_register(lua, kConditionFunction, guarded<pass_on>); }

std::string with_guarded_conditions(lua_State* lua, std::string_view source) {
  Guards guards(source);
  for (const std::string_view name : guards.origins().consumed_fields())
    insert(lua, kConsumedFields, name);
  for (const std::string_view name : guards.compared_unasked()) insert(lua, kComparedFields, name);
  lua_pushboolean(lua, static_cast<int>(guards.has_unguarded_expect()));
  lua_setfield(lua, LUA_REGISTRYINDEX, kHasUnguardedExpect);
  return guards.text();
}

bool may_be_a_flag(const types::Value& value) {
  return value.type().kind != types::Kind::kLuaState && !value.type().is_scoped &&
         !value.is_in_optional() && value.holder() == types::Kind::kOpaque;
}

void note_false_zero(lua_State* lua, std::string_view field) {
  insert(lua, kFalseZeros, field);
  if (!has(lua, kConsumedFields, field)) insert(lua, kFalseZeros, Origins::kAny);
}

void refuse_unguarded_zero(lua_State* lua, int condition) {
  if (lua_isboolean(lua, condition)) return;
  lua_getfield(lua, LUA_REGISTRYINDEX, kHasUnguardedExpect);
  if (lua_toboolean(lua, -1) != 0) refuse_false_zero(lua, condition, Origins::kBits);
  lua_pop(lua, 1);
}

void note_element_use(lua_State* lua) {
  lua_pushinteger(lua, lua_tocfunction(lua, 2) == guarded<pass_on> ? lua_tointeger(lua, 3) : 0);
  lua_rawsetp(lua, LUA_REGISTRYINDEX, &kElementUse);
}

bool is_compared_unasked(lua_State* lua, int key) {
  return lua_type(lua, key) == LUA_TSTRING ? has(lua, kComparedFields, text_at(lua, key))
                                           : last_element_use(lua) == ElementUse::kCompared;
}

// An empty list has nothing that the check could have missed.
void refuse_missing_element(lua_State* lua, const types::Value& list, int index) {
  const ElementUse use = last_element_use(lua);
  if (use == ElementUse::kUnknown || list.form() == types::Value::Form::kTable || list.size() == 0)
    return;
  const std::optional<types::Value> first = list.element(0);
  if (use == ElementUse::kTested && (!first || first->type().kind != types::Kind::kBool)) return;
  fail(Cause::kInvalid,
       "there is no element {} in this list of {}, which starts at 0; write `index < #list` or "
       "`~= nil` to ask whether it is there",
       luaL_tolstring(lua, index, nullptr), list.size());
}

}  // namespace tickrec::rerun
