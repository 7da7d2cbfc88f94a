#include "state/scripts/script.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/text.hpp"
#include "state/scripts/tokens.hpp"

namespace tickrec::scripts {
namespace {

using layout::Operation;
using Locals = std::vector<const Function::Local*>;

// For each inner function, the locals that it may use, by register.
std::vector<Locals> locals_around_inner(const Function& function) {
  std::vector<Locals> around(function.inner.size());
  const auto& instructions = function.code.instructions;
  for (size_t position = 0; position < instructions.size(); ++position) {
    if (instructions[position].operation() != Operation::kClosure) continue;
    Locals& locals = around.at(instructions[position].wide_b());
    locals = function.locals_at(position);
    // A `local function` sees itself, though that local begins only with the next instruction.
    const auto itself = std::ranges::find(function.locals, position + 1, &Function::Local::begin);
    if (itself != function.locals.end()) locals.push_back(&*itself);
  }
  return around;
}

}  // namespace

Script::Script(std::string name, std::string_view file)
    : name_(std::move(name)),
      source_(source_in(file)),
      top_level_(compile(source_, name_)),
      outline_(outline_of(source_)) {
  survey(top_level_, {.variables = {Variable()}});
  TICKREC_ASSERT(functions_.size() == outline_.labels.size() + 1);
}

void Script::survey(const Function& function, Facts facts) {
  functions_.push_back(&function);
  for (const layout::Instruction instruction : function.code.instructions) {
    if (instruction.operation() == Operation::kSetUpvalue)
      assigned_.insert(facts.variables.at(instruction.b()));
  }
  const std::vector<Locals> around = locals_around_inner(function);
  std::map<std::string_view, std::set<const Function::Local*>> used_by_name;
  for (size_t i = 0; i < around.size(); ++i) {
    for (const Function::Upvalue& upvalue : function.inner[i].upvalues) {
      if (upvalue.is_register != 0) used_by_name[upvalue.name].insert(around[i].at(upvalue.index));
    }
  }
  for (const auto& [name, locals] : used_by_name) {
    for (size_t place = 0; const Function::Local* local : locals) {
      TICKREC_ASSERT(local->name == name);
      variables_[local] = {facts.depth, local->name, place++, locals.size()};
    }
  }
  for (size_t i = 0; i < around.size(); ++i) {
    Facts inner{outline_.labels.at(functions_.size() - 1), facts.depth + 1};
    for (const Function::Upvalue& upvalue : function.inner[i].upvalues) {
      inner.variables.push_back(upvalue.is_register != 0 ? variables_.at(around[i][upvalue.index])
                                                         : facts.variables.at(upvalue.index));
    }
    survey(function.inner[i], std::move(inner));
  }
  facts_[&function] = std::move(facts);
}

const Outline::Definition* Script::definition_of(const Variable& variable) const {
  const auto found = outline_.definitions.find(Outline::local_name(variable.name));
  return variable.depth == Variable::kTopLevel && found != outline_.definitions.end()
             ? &found->second
             : nullptr;
}

std::optional<Variable> Script::local_beside(size_t function, std::string_view name) const {
  const Locals locals = locals_around_inner(top_level_).at(function);
  const auto local = std::find_if(locals.rbegin(), locals.rend(),
                                  [&](const Function::Local* one) { return one->name == name; });
  if (local == locals.rend()) return std::nullopt;
  const auto used = variables_.find(*local);
  // One that no function uses is none of its namesakes that are.
  return used != variables_.end() ? used->second
                                  : Variable{Variable::kTopLevel, std::string(name), 0, 0};
}

std::string Script::describe(const Function& function) const {
  if (&function == &top_level_) return printable(fmt::format("the top level of {}", name_));
  const std::string& label = facts(function).label;
  const bool is_named = is_name(label) && !label.ends_with(')');
  return printable(
      fmt::format("{} ({}:{})", is_named ? label : "a function", name_, function.lines.first));
}

}  // namespace tickrec::scripts
