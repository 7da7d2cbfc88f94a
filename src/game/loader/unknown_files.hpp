#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/readings.hpp"

namespace tickrec::game {

// A log says whether a path is a link only where the room used it. So a patch that writes to any
// other path may, for all that is known, be changing any file.
class UnknownFiles {
 public:
  // Of a step or of set-up, before it is played.
  void note_readings(std::span<const Reading> readings);
  // Neither is needed for a path that this step's readings call a link.
  void note_creation(std::string_view path);
  void note_write(std::string_view path);

  // The unknown file that was written first, if such a reading could be of that.
  std::optional<std::string> spoiler_of(ReadingKind kind) const;

 private:
  std::set<std::string, std::less<>> opened_paths_;
  std::set<std::string, std::less<>> written_names_;
  std::optional<std::string> first_written_;
};

}  // namespace tickrec::game
