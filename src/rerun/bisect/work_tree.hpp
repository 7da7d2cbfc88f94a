#pragma once

#include <string>
#include <vector>

#include "base/fd.hpp"
#include "rerun/bisect/checkouts.hpp"

namespace tickrec::rerun {

struct Commit {
  std::string id;
  std::string subject, author;       // As git has them, so not safe for a terminal.
  std::vector<std::string> parents;  // All of them, though a shallow clone may lack some.
  bool is_edge_of_clone = false;     // Git follows history no further.

  std::string short_id() const { return id.substr(0, 10); }
};

// The git work tree of the current folder. Every call throws kInvalid if git fails.
// It is put back as it was found however this process ends: after a kill, by a child that waits for
// that.
class WorkTree {
 public:
  // Throws kRefused if a tracked file has changes.
  WorkTree();
  WorkTree(const WorkTree&) = delete;
  ~WorkTree();

  Commit find(const std::string& revision) const;
  bool has(const std::string& id) const;
  // Whether it is a clone that lacks some history.
  bool is_shallow() const;
  // Ids of `last` and its ancestors, but for `known` and theirs. Those that halve the rest best
  // come first.
  std::vector<std::string> between(const std::vector<std::string>& known,
                                   const std::string& last) const;
  void check_out(const Commit& commit);
  // False if it could not, which it says on standard error.
  bool put_back();

 private:
  Checkouts checkouts_;
  pid_t guard_ = 0;  // While the work tree has moved.
  Fd lifeline_;      // The guard acts once this closes.
};

}  // namespace tickrec::rerun
