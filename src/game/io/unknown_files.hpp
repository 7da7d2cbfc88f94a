#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/readings.hpp"

namespace tickrec::game {

// A log says whether a path is a link only where the room used it. So a patch that writes to any
// other path may, for all that is known, be changing any file. Nor does it say that a folder is
// there, unless the room used something in it.
class UnknownFiles {
 public:
  // Of a step or of set-up, before it is played.
  void note_readings(std::span<const Reading> readings);
  // Neither is needed for a path that this step's readings call a link.
  void note_creation(std::string_view path);
  void note_write(std::string_view path);

  // Whether the folder that would have this path in it is known to be there.
  bool has_folder_for(std::string_view path) const;
  // Whether it is known to have been there as the step started, or the game has made it since.
  bool is_there(std::string_view path) const;
  void note_folder(std::string_view path);
  void forget_folder(std::string_view path);

  // The unknown file that was written first, if such a reading could be of that.
  std::optional<std::string> spoiler_of(ReadingKind kind) const;

 private:
  std::set<std::string, std::less<>> opened_paths_;
  std::set<std::string, std::less<>> written_names_;
  std::set<std::filesystem::path> folders_;
  std::set<std::filesystem::path>
      steps_folders_;  // They may not be there until the step makes them.
  std::optional<std::string> first_written_;
};

}  // namespace tickrec::game
