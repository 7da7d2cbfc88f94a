#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "state/scripts/function.hpp"
#include "state/scripts/outline.hpp"

namespace tickrec::scripts {

// A local that inner functions use, named so that two versions of a script agree on it.
struct Variable {
  static constexpr int kOutside = -1, kTopLevel = 0;

  int depth = kOutside;  // Of the function that declares it. Only `_ENV` comes from outside.
  std::string name = "_ENV";
  // Which of that function's variables of this name it is, and of how many.
  size_t place = 0, namesakes = 1;

  auto operator<=>(const Variable&) const = default;
};

// One version of a script, compiled.
class Script {
 public:
  struct Facts {
    std::string label;  // As in Outline.
    int depth = 0;
    std::vector<Variable> variables;  // One for each upvalue.
  };

  // `file` must outlive it. Throws kInvalid if it does not compile.
  Script(std::string name, std::string_view file);
  Script(const Script&) = delete;

  const std::string& name() const { return name_; }
  std::string_view source() const { return source_; }
  const Outline& outline() const { return outline_; }
  const Function& top_level() const { return top_level_; }
  // The top level, and then all others in the order of the source.
  std::span<const Function* const> functions() const { return functions_; }
  const Facts& facts(const Function& function) const { return facts_.at(&function); }
  // Whether an inner function assigns to it.
  bool assigns(const Variable& variable) const { return assigned_.contains(variable); }
  // Of the top level.
  bool has_local(std::string_view name) const {
    return std::ranges::count(top_level_.locals, name, &Function::Local::name) > 0;
  }
  // The statement that gives a local of the top level its only first value. Null if there is none.
  const Outline::Definition* definition_of(const Variable& variable) const;
  // What a name means where one of the top level's inner functions is made. Nothing for a global.
  std::optional<Variable> local_beside(size_t function, std::string_view name) const;
  // Such as "on_step (rules.lua:12)". Safe for a terminal.
  std::string describe(const Function& function) const;

 private:
  void survey(const Function& function, Facts facts);

  std::string name_;
  std::string_view source_;
  Function top_level_;
  Outline outline_;
  std::vector<const Function*> functions_;
  std::map<const Function*, Facts> facts_;
  std::map<const Function::Local*, Variable> variables_;
  std::set<Variable> assigned_;
};

}  // namespace tickrec::scripts
