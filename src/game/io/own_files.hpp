#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace tickrec::game {

// In steps that no room has played, a game's changes to its files are taken to work. But one that
// guards something by a lock, or by a file that must be new, has to meet its own. So this keeps
// what it has done, for as long as its process lives.
class OwnFiles {
 public:
  // A file of that name may be left from before these steps. With no name, any may be.
  void doubt(std::string_view name) { doubted_names_.emplace(name); }
  void note_working_folder(std::string_view path) { folder_ = whole(path); }
  // From now on namesakes in two folders may be one file.
  void note_link() { has_links_ = true; }

  void note(std::string_view path, bool exists);
  // Also of all that lies below it.
  void note_rename(std::string_view path, std::string_view new_path);
  // Nothing if that is in doubt.
  std::optional<bool> exists(std::string_view path) const;
  // The same, but only if the game has made or removed it.
  std::optional<bool> has_left_there(std::string_view path) const;

  void note_lock(int slot, std::string_view path) { locked_[slot] = whole(path); }
  void note_release(int slot) { locked_.erase(slot); }
  void note_duplicate(int slot, int original) {
    if (locked_.contains(original)) locked_[slot] = locked_[original];
  }
  // Whether another of the game's descriptors may hold a lock on it.
  bool may_be_locked(int slot, std::string_view path) const;

 private:
  using Path = std::filesystem::path;
  struct File {
    Path path;
    bool exists;
  };

  // Absolute, or from the first working folder, whose own path is not known.
  Path whole(std::string_view path) const;
  void note_whole(const Path& path, bool exists);

  Path folder_;
  bool has_links_ = false;
  std::set<std::string> doubted_names_;
  std::map<std::string, std::vector<File>> files_;  // By name, the latest last.
  std::map<int, Path> locked_;                      // By slot.
};

}  // namespace tickrec::game
