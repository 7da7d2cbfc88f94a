#pragma once

#include <string>
#include <vector>

namespace tickrec::rerun {

struct Commit {
  std::string id;
  std::string subject, author;  // As git has them, so not safe for a terminal.
  std::vector<std::string> parents;

  std::string short_id() const { return id.substr(0, 10); }
};

// The git work tree of the current folder. Every call throws kInvalid if git fails.
class WorkTree {
 public:
  // Throws kRefused if a tracked file has changes.
  WorkTree();
  WorkTree(const WorkTree&) = delete;
  // Checks out what was checked out at first, or says on standard error that it could not.
  ~WorkTree();

  Commit find(const std::string& revision) const;
  // Ids of `last` and its ancestors, but for `known` and theirs. Those that halve the rest best
  // come first.
  std::vector<std::string> between(const std::vector<std::string>& known,
                                   const std::string& last) const;
  // It never overwrites a file that git does not have.
  void check_out(const Commit& commit);

 private:
  std::string first_;  // A branch, or else a commit's id.
  bool has_moved_ = false;
};

}  // namespace tickrec::rerun
