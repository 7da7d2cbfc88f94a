#pragma once

#include <map>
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

  // As readings of the kind kReadBack, for GameIo::simulate_other_play().
  void append_to(Bytes& packed) const;
  void add(const Reading& packed);

  // As a reading of the kind kLink has it. Only with no targets is every file in doubt.
  void note_link(BytesView path, BytesView targets);

  // Whether the room had yet to change it, once that many of the steps were over.
  bool is_changed_after(BytesView path, uint64_t steps) const;

  Bytes looks;  // Readings of files that the steps went on to change, from before they did.
  std::set<std::string, std::less<>> changed_by_others;       // Or through another name.
  std::map<std::string, uint64_t, std::less<>> last_changes;  // By name. The first step is 1.
  bool has_links = false;
  bool has_locks_of_others = false;  // The room was refused one.
};

// The folder_names readings of one step, packed. Names that the step may have removed before it
// took them, and those in `changed`, are added with no type, which says that they are in doubt.
Bytes names_as_step_starts(std::span<const Reading> step, const std::set<BytesView>& changed);

// Whether its answer is that of getcwd().
bool is_working_folder(const Reading& reading);
// Whether the answer shows that the path was there, or that it was not.
std::optional<bool> was_there(const Reading& reading);

}  // namespace tickrec::game
