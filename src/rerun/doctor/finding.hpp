#pragma once

#include <string>
#include <vector>

namespace tickrec::doctor {

// Something wrong with a game, or worth a look. Every text is safe for a terminal.
struct Finding {
  bool is_fault = true;  // Otherwise it is harmless unless the game depends on it.
  std::string kind;      // One word, for programs. docs/doctor.md lists them.
  std::string what;
  std::vector<std::string> places;  // The functions, fields or globals at fault.
  std::string remedy;
};

constexpr size_t kMostPlaces = 8;

}  // namespace tickrec::doctor
