#include "state/scripts/revision.hpp"

#include <algorithm>
#include <array>

#include "state/scripts/tokens.hpp"

namespace tickrec::scripts {
namespace {

using layout::Instruction;
using layout::Operation;
using Functions = std::vector<const Function*>;

// The top level's inner functions that its actions make.
Functions made_by_actions(const Script& script) {
  Functions functions;
  for (const Function& function : script.top_level().inner) functions.push_back(&function);
  for (const auto& [name, definition] : script.outline().definitions) {
    if (definition.function) functions.at(*definition.function) = nullptr;
  }
  std::erase(functions, nullptr);
  return functions;
}

// What a call keeps when the code around it is edited.
struct CallSite {
  size_t position = 0;
  Operation operation = Operation::kCall;
  std::string callee;
  uint32_t first_register = 0, results = 0;
  std::vector<std::string_view> locals;

  bool operator==(const CallSite& other) const {
    return std::tie(operation, callee, first_register, results, locals) ==
           std::tie(other.operation, other.callee, other.first_register, other.results,
                    other.locals);
  }
};

// The last name in `a.b.c()`. Empty if it is called in any other way.
std::string callee_of(const Function& function, const CallSite& site) {
  const Function::Code& code = function.code;
  for (size_t position = site.position; position-- > 0;) {
    const Instruction load = code.instructions[position];
    if (load.a() != site.first_register) continue;
    switch (load.operation()) {
      case Operation::kMove:
        return load.b() < site.locals.size() ? std::string(site.locals[load.b()]) : "";
      case Operation::kGetUpvalue:
        return function.upvalues.at(load.b()).name;
      case Operation::kGetFromUpvalue:
      case Operation::kGetField:
      case Operation::kGetMethod:
        return load.c() < code.constants.size() ? code.constants[load.c()].text : "";
      default:
        return "";
    }
  }
  return "";
}

std::vector<CallSite> call_sites(const Function& function) {
  std::vector<CallSite> sites;
  for (size_t position = 0; position < function.code.instructions.size(); ++position) {
    const Instruction call = function.code.instructions[position];
    if (call.operation() != Operation::kCall && call.operation() != Operation::kTailCall) continue;
    CallSite site{position, call.operation(), "", call.a(), call.c()};
    for (const Function::Local* local : function.locals_at(position))
      site.locals.push_back(local->name);
    site.callee = callee_of(function, site);
    sites.push_back(std::move(site));
  }
  return sites;
}

bool closes_variables(const Function& function) {
  return std::ranges::count(function.code.instructions, Operation::kToBeClosed,
                            &Instruction::operation) > 0;
}

}  // namespace

Revision::Revision(const Script& before, const Script& after) : before_(before), after_(after) {
  if (!first_changed_action()) pair_top_levels();
}

std::optional<int> Revision::first_changed_action() const {
  const auto &old = before_.outline().actions, &edited = after_.outline().actions;
  const auto [in_old, in_edited] = std::ranges::mismatch(old, edited);
  if (in_edited != edited.end()) return line_of(*in_edited, after_.source());
  if (in_old != old.end()) return line_of(*in_old, before_.source());
  return std::nullopt;
}

void Revision::pair_top_levels() {
  successors_[&before_.top_level()] = &after_.top_level();
  const auto& definitions = after_.outline().definitions;
  for (const auto& [name, old] : before_.outline().definitions) {
    const auto edited = definitions.find(name);
    if (!old.function || edited == definitions.end() || !edited->second.function) continue;
    pair(before_.top_level().inner.at(*old.function),
         after_.top_level().inner.at(*edited->second.function));
  }
  const Functions old = made_by_actions(before_), edited = made_by_actions(after_);
  for (size_t i = 0; i < old.size(); ++i) pair(*old[i], *edited.at(i));
}

void Revision::pair(const Function& old, const Function& edited) {
  successors_[&old] = &edited;
  const auto label_before = [&](const Function& one) { return before_.facts(one).label; };
  const auto label_after = [&](const Function& one) { return after_.facts(one).label; };
  if (old.code == edited.code &&
      std::ranges::equal(old.inner, edited.inner, {}, label_before, label_after)) {
    for (size_t i = 0; i < old.inner.size(); ++i) pair(old.inner[i], edited.inner[i]);
    return;
  }
  // Their order may have changed. Of those with one label, at most one may then be edited.
  std::map<std::string, std::array<Functions, 2>> by_label;
  for (const Function& inner : old.inner) by_label[label_before(inner)][0].push_back(&inner);
  for (const Function& inner : edited.inner) by_label[label_after(inner)][1].push_back(&inner);
  for (const auto& [label, all] : by_label) {
    std::array<Functions, 2> left = all;
    for (const Function* one : all[0]) {
      const auto is_its_twin = [&](const Function* other) { return does_the_same(*one, *other); };
      if (std::ranges::count_if(all[1], is_its_twin) != 1) continue;
      const Function* twin = *std::ranges::find_if(all[1], is_its_twin);
      const auto is_a_rival = [&](const Function* other) { return does_the_same(*other, *twin); };
      if (std::ranges::count_if(all[0], is_a_rival) != 1) continue;
      pair(*one, *twin);
      std::erase(left[0], one);
      std::erase(left[1], twin);
    }
    if (left[0].size() == 1 && left[1].size() == 1) pair(*left[0][0], *left[1][0]);
  }
}

bool Revision::does_the_same(const Function& old, const Function& edited) const {
  return old.code == edited.code &&
         before_.facts(old).variables == after_.facts(edited).variables &&
         std::ranges::equal(old.inner, edited.inner, [&](const auto& one, const auto& other) {
           return does_the_same(one, other);
         });
}

const Function* Revision::successor(const Function& old) const {
  const auto found = successors_.find(&old);
  return found != successors_.end() ? found->second : nullptr;
}

bool Revision::only_moves(const Function& old) const {
  const Function* const edited = successor(old);
  return edited != nullptr && does_the_same(old, *edited) && old.locals == edited->locals &&
         old.lines.absolute.size() == edited->lines.absolute.size() &&
         std::ranges::all_of(old.inner, [&](const Function& inner) { return only_moves(inner); });
}

std::optional<size_t> Revision::resume_position(const Function& old, size_t position) const {
  const Function* const edited = successor(old);
  if (edited == nullptr) return std::nullopt;
  // Equal code may yet use two locals the other way round.
  const bool permutes_locals =
      old.locals != edited->locals &&
      std::ranges::is_permutation(old.locals, edited->locals, {}, &Function::Local::name,
                                  &Function::Local::name);
  if (old.code == edited->code && !permutes_locals) return position;
  if (old.code.parameters != edited->code.parameters ||
      old.code.is_vararg != edited->code.is_vararg || closes_variables(old) ||
      closes_variables(*edited))
    return std::nullopt;

  std::array sites{call_sites(old), call_sites(*edited)};
  const auto found = std::ranges::find(sites[0], position, &CallSite::position);
  // Registers between the locals and the call have what the old expression has worked out so far.
  if (found == sites[0].end() || found->callee.empty() ||
      found->first_register != found->locals.size())
    return std::nullopt;
  const CallSite waiting = *found;
  const auto count = std::ranges::count(sites[0], waiting);
  if (std::ranges::count(sites[1], waiting) != count) return std::nullopt;
  if (count == 1) return std::ranges::find(sites[1], waiting)->position;

  // Of several that look alike, it is the one with the same calls before it, or after it.
  const size_t before = found - sites[0].begin(), after = sites[0].size() - before;
  std::set<size_t> positions;
  if (before < sites[1].size() && std::equal(sites[0].begin(), found + 1, sites[1].begin()))
    positions.insert(sites[1][before].position);
  if (after <= sites[1].size() && std::equal(found, sites[0].end(), sites[1].end() - after))
    positions.insert(sites[1][sites[1].size() - after].position);
  return positions.size() == 1 ? std::optional(*positions.begin()) : std::nullopt;
}

}  // namespace tickrec::scripts
