#pragma once

#include <set>

#include "state/types/moved_variables.hpp"

namespace tickrec::types {

class Walk;

constexpr const char* kMayHaveMoved = "only its name shows that the patch has moved it there";

// The variables that only one build has in their places. If the other has one of the same name
// elsewhere, the two are compared wherever a struct, a pointer or a global leads to both. Any other
// such pair is a doubt, and is never passed over.
class MovedState {
 public:
  explicit MovedState(Walk& walk) : walk_(walk) {}

  // For each value of a struct that the patch changes. Its `moved_members` are the caller's.
  void compare_fields(const Match& holder, Both<uint64_t> at);
  // What moves between the root and the globals, or from one global into another. `root` may be
  // null.
  void compare_globals(const Match* root, Both<uint64_t> roots);
  // What moves between a server's stacks and its globals. The offsets are addresses.
  void compare_locals(const Both<std::vector<Variable>>& locals);
  // The numbers among those locals and the globals that only one build has, which it leaves alone.
  Both<std::vector<Variable>> unpaired_numbers(const Both<std::vector<Variable>>& locals) const;
  // After the last walk, as a clause.
  std::optional<std::string> uncompared() const;

 private:
  const std::vector<Both<Variable>>& pairs_behind_pointers(const Match& holder);
  void add_globals(Side side, std::vector<Variable>& all) const;
  Both<std::vector<Variable>> with_parts_and_globals(
      const Both<std::vector<Variable>>& locals) const;
  void compare_pair(const Both<const Variable*>& pair, Both<uint64_t> at);
  void note_compared(const Field& variable, const void* pairing);
  void note_gone(const Field& variable, const std::string& holder = "");
  bool is_only_in(Side side, const Type& type) const;
  void add_with_contents(Side side, const Variable& variable, std::vector<Variable>& all,
                         int depth = 0) const;

  Walk& walk_;
  std::map<const Match*, std::vector<Both<Variable>>> behind_pointers_;
  // By name and struct: those that a walk has come to.
  std::map<std::pair<std::string, std::string>, const Type*> gone_;
  std::vector<Variable> new_locals_;  // At the latest step.
  // By last name: the path of each, and what has paired it.
  std::map<std::string, std::set<std::pair<std::string, const void*>>, std::less<>> compared_;
};

}  // namespace tickrec::types
