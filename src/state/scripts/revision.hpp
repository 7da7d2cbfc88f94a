#pragma once

#include "state/scripts/script.hpp"

namespace tickrec::scripts {

// What a patch makes of each function of one script. It goes by the two texts, and needs no world.
class Revision {
 public:
  // Both must outlive it. With `ignores_numerals`, actions that differ only in those count as the
  // same.
  Revision(const Script& before, const Script& after, bool ignores_numerals = false);

  const Script& before() const { return before_; }
  const Script& after() const { return after_; }

  // The first line of `after` at which the top level acts otherwise. If there is one, the rest of
  // this class says nothing.
  std::optional<int> first_changed_action() const;
  // Of a function of `before`. Null if it is removed, or if it is in doubt which one it becomes.
  const Function* successor(const Function& old) const;
  // Whether it has a successor that differs in nothing but its lines, as do its inner functions.
  bool only_moves(const Function& old) const;

 private:
  void pair_top_levels();
  void pair(const Function& old, const Function& edited);
  bool does_the_same(const Function& old, const Function& edited) const;

  const Script& before_;
  const Script& after_;
  bool ignores_numerals_;
  std::map<const Function*, const Function*> successors_;
};

}  // namespace tickrec::scripts
