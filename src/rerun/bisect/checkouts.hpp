#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

namespace tickrec::rerun {

// Moves a git work tree among commits while builds change it, and moves it and its submodules back.
// It loses nothing: what stands in the way becomes a commit on no branch, whose id goes to standard
// error. It never overwrites a file that git did not have at first. Calls throw kInvalid if git
// fails.
class Checkouts {
 public:
  // Of the current folder's work tree. Throws kRefused if a tracked file has changes.
  Checkouts();

  void check_out(const std::string& commit);
  void put_back();
  // A branch, or else a commit's id.
  const std::string& first() const { return starts_.at(top_).head; }

 private:
  // How one repository was found.
  struct Start {
    std::string head;
    bool has_changes = false;      // Only a submodule that git is set to ignore can.
    std::set<std::string> spared;  // Files, and folders with a last slash, that it did not track.
  };

  void note_start(const std::string& folder);
  std::vector<std::string> undo_changes(const std::string& folder, const std::string& target,
                                        bool only_in_the_way) const;
  void clean_submodule(const std::string& folder) const;
  void move(const std::string& folder, const std::string& target, bool detaches);
  void put_back(const std::string& folder, const std::string& usual);

  std::string top_;
  std::map<std::string, Start> starts_;                   // By folder.
  std::map<std::string, std::set<std::string>> written_;  // The tracked files that builds change.
};

}  // namespace tickrec::rerun
