#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "base/readings.hpp"

namespace tickrec::game {

// The files that a game has made, and not touched by name since. It is given each step in turn.
class MadeFiles {
 public:
  void note_step(BytesView readings);
  // As readings of that version, which find them there.
  static constexpr uint64_t kVersion = UINT64_MAX;
  void append_to(Bytes& looks) const;
  // Of all that it may have made, even if they are gone.
  const std::set<std::string, std::less<>>& names() const { return names_; }

 private:
  bool is_there(const std::string& path, uint64_t made_at) const;

  uint64_t count_ = 0;  // Of the readings so far, by which the next two tell the time.
  std::map<std::string, uint64_t> made_;  // By path.
  std::map<std::string, uint64_t, std::less<>>
      unsettled_;  // By name: when it was moved or removed.
  std::set<std::string, std::less<>> removed_by_others_;
  std::set<std::string, std::less<>> names_;
};

// What recorded steps show of the disk before them, and of who else uses it. Steps that no room has
// played start from this. Names are the last parts of paths.
struct FirstFiles {
  // Each of `steps` is one step's readings. `earlier` is of the steps before them.
  static FirstFiles of(std::span<const BytesView> steps, const MadeFiles& earlier);

  // As readings of the kind kReadBack, for GameIo::simulate_other_play().
  void append_to(Bytes& packed) const;
  void add(const Reading& packed);

  bool may_be_removed_by_others(BytesView path) const;
  // Whether the room had yet to change it, once that many of the steps were over.
  bool is_changed_after(BytesView path, uint64_t steps) const;

  Bytes looks;  // Readings of files that the steps went on to change, from before they did.
  std::set<std::string, std::less<>> changed_by_others;
  std::set<std::string, std::less<>> removed_by_others;
  std::map<std::string, uint64_t, std::less<>> last_changes;  // By name. The first step is 1.
  bool has_links = false;
  bool makes_new_folders = false;  // Then one whose name they never met is taken to be new.
};

// Whether the answer shows that the path was there, or that it was not.
std::optional<bool> was_there(const Reading& reading);

}  // namespace tickrec::game
