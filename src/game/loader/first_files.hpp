#pragma once

#include <set>
#include <span>
#include <string>

#include "base/readings.hpp"

namespace tickrec::game {

// What recorded steps show of the disk before them, and of who else uses it. Steps that no room has
// played start from this. Names are the last parts of paths.
struct FirstFiles {
  // Each of `steps` is one step's readings.
  static FirstFiles of(std::span<const BytesView> steps);

  // As readings of the kind kReadBack, for Surroundings::assume().
  void append_to(Bytes& packed) const;
  void add(const Reading& packed);

  bool may_be_removed_by_others(BytesView path) const;

  Bytes looks;  // Readings of files that the steps went on to change, from before they did.
  std::set<std::string, std::less<>> changed_by_others;
  std::set<std::string, std::less<>> removed_by_others;
  bool has_links = false;
  bool makes_new_folders = false;  // Then one whose name they never met is taken to be new.
};

// Whether the answer shows that the path was there, or that it was not.
std::optional<bool> was_there(const Reading& reading);

}  // namespace tickrec::game
