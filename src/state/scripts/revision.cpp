#include "state/scripts/revision.hpp"

#include <algorithm>
#include <array>

#include "state/scripts/tokens.hpp"

namespace tickrec::scripts {
namespace {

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

}  // namespace

Revision::Revision(const Script& before, const Script& after, bool ignores_numerals)
    : before_(before), after_(after), ignores_numerals_(ignores_numerals) {
  if (!first_changed_action()) pair_top_levels();
}

std::optional<int> Revision::first_changed_action() const {
  const auto &old = before_.outline().actions, &edited = after_.outline().actions;
  const auto [in_old, in_edited] =
      std::ranges::mismatch(old, edited, [&](std::string_view one, std::string_view other) {
        return one == other || (ignores_numerals_ && is_numeral(one) && is_numeral(other));
      });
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

}  // namespace tickrec::scripts
