#pragma once

#include <deque>

#include "state/scripts/revision.hpp"
#include "state/types/program.hpp"

namespace tickrec::scripts {

// What a patch does to the functions of a build's scripts, whether or not a world has loaded them.
// A function is known by its code, and by that of the functions in it.
class Edits {
 public:
  // Both must outlive it.
  Edits(const types::Program& original, const types::Program& patched);

  bool are_versions(const Function& old, const Function& edited) const;
  // Whether only one build has such code. One that has a known successor is not removed.
  bool removes(const Function& old) const;
  bool adds(const Function& edited) const;
  // The same, for a function that a top level defines under a name that the other's lacks.
  bool removes_definition(const Function& old) const;
  bool adds_definition(const Function& edited) const;

 private:
  std::vector<const Function*> successors_of(const Function& old) const;

  std::deque<Script> before_, after_;  // Those that the patch changes, in pairs.
  std::deque<Revision> revisions_;
};

}  // namespace tickrec::scripts
