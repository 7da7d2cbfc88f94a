#include "state/scripts/edits.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "state/scripts/swap.hpp"

namespace tickrec::scripts {
namespace {

bool has_same_code(const Function& one, const Function& other) {
  return one.code == other.code && std::ranges::equal(one.inner, other.inner, has_same_code);
}

template <typename Test>
bool is_any_within(const Function& function, const Test& test) {
  return test(function) || std::ranges::any_of(function.inner, [&](const Function& inner) {
           return is_any_within(inner, test);
         });
}

bool has(const std::deque<Script>& scripts, const Function& wanted) {
  return std::ranges::any_of(scripts, [&](const Script& script) {
    return is_any_within(script.top_level(),
                         [&](const Function& one) { return has_same_code(one, wanted); });
  });
}

bool defines_alone(const std::deque<Script>& ours, const std::deque<Script>& theirs,
                   const Function& wanted) {
  for (size_t i = 0; i < ours.size(); ++i) {
    for (const auto& [name, definition] : ours[i].outline().definitions) {
      if (definition.function && !theirs[i].outline().definitions.contains(name) &&
          has_same_code(ours[i].top_level().inner.at(*definition.function), wanted))
        return true;
    }
  }
  return false;
}

}  // namespace

Edits::Edits(const types::Program& original, const types::Program& patched) {
  const Assets edited = assets_of(patched);
  for (const auto& [name, file] : assets_of(original)) {
    if (!edited.contains(name) || edited.at(name) == file) continue;
    try {
      before_.emplace_back(name, file);
      after_.emplace_back(name, edited.at(name));
      revisions_.emplace_back(before_.back(), after_.back());
    } catch (const Error&) {
      if (before_.size() > after_.size()) before_.pop_back();  // It is no script in both.
    }
  }
}

std::vector<const Function*> Edits::successors_of(const Function& old) const {
  std::vector<const Function*> found;
  for (const Revision& revision : revisions_) {
    is_any_within(revision.before().top_level(), [&](const Function& one) {
      const Function* const successor = revision.successor(one);
      if (successor != nullptr && has_same_code(one, old)) found.push_back(successor);
      return false;
    });
  }
  return found;
}

bool Edits::are_versions(const Function& old, const Function& edited) const {
  return std::ranges::any_of(successors_of(old),
                             [&](const Function* one) { return has_same_code(*one, edited); });
}

bool Edits::removes(const Function& old) const {
  return has(before_, old) && !has(after_, old) && successors_of(old).empty();
}

bool Edits::adds(const Function& edited) const {
  return has(after_, edited) && !has(before_, edited);
}

bool Edits::removes_definition(const Function& old) const {
  return removes(old) && defines_alone(before_, after_, old);
}

bool Edits::adds_definition(const Function& edited) const {
  return adds(edited) && defines_alone(after_, before_, edited);
}

}  // namespace tickrec::scripts
