#pragma once

#include <map>
#include <optional>
#include <string>

namespace tickrec::game {

// In steps that no room has played, a game's changes to its files are taken to work. But one that
// guards something by a lock, or by a file that must be new, has to meet its own. So this keeps
// what it has done, for as long as its process lives.
class OwnFiles {
 public:
  void note(std::string_view path, bool exists) {
    names_[name_of(path)] = {std::string(path), exists};
  }
  // Nothing if the game has not made or removed it, or has since used a namesake.
  std::optional<bool> exists(std::string_view path) const {
    const auto found = names_.find(name_of(path));
    if (found == names_.end() || found->second.first != path) return std::nullopt;
    return found->second.second;
  }

  void note_lock(int slot, std::string_view path) { locked_names_[slot] = name_of(path); }
  void note_release(int slot) { locked_names_.erase(slot); }
  void note_duplicate(int slot, int original) {
    if (locked_names_.contains(original)) locked_names_[slot] = locked_names_[original];
  }
  // Whether another of the game's descriptors may hold a lock on it.
  bool may_be_locked(int slot, std::string_view path) const {
    for (const auto& [holder, name] : locked_names_) {
      if (holder != slot && name == name_of(path)) return true;
    }
    return false;
  }

 private:
  static std::string name_of(std::string_view path) {
    return std::string(path.substr(path.rfind('/') + 1));
  }

  std::map<std::string, std::pair<std::string, bool>> names_;  // With the whole path.
  std::map<int, std::string> locked_names_;                    // By slot.
};

}  // namespace tickrec::game
