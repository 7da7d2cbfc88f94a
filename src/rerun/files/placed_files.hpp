#pragma once

#include <optional>
#include <set>

#include "rerun/files/given_files.hpp"
#include "rerun/process/files_to_serve.hpp"
#include "rerun/source/recording.hpp"

namespace tickrec::rerun {

// Given files, each in the place of one of the room's. Paths are those of the room's machine.
struct PlacedFiles {
  struct FirstUse {
    Step step;  // Set-up counts as step 0.
    std::string path;
  };

  std::shared_ptr<const FilesToServe> served;
  // Of anything that would now give another answer. No world from that step on suits the patch.
  std::optional<FirstUse> first_use;
  std::set<std::string> spellings;  // Of all that are served.
  std::vector<std::string> changed;
  // No play passes unless the patch uses these: the user named them, or the room read other bytes.
  std::vector<std::string> due;
  // A file of the room's that may be one of a folder's unused files, by another name. No play
  // passes then either, since it would have the old bytes.
  std::optional<std::string> hard_link;
  std::vector<std::string> notes;  // Whole sentences, safe for a terminal.
  // The numbers that the edits of texts took out, and those that they put in.
  std::set<double> old_numbers, new_numbers;
};

// Reads the log as far as `last`, from the earliest step that is kept. Throws kInvalid, with the
// cause, if a file fits several of the room's or one that cannot be changed, or if none is in a
// place that the room used and there is no new build to use it.
PlacedFiles place_files(Recording& recording, Step last, const GivenFiles& given, bool has_build);

}  // namespace tickrec::rerun
