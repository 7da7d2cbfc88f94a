#pragma once

#include <string>
#include <vector>

namespace tickrec::doctor {

// Something wrong with a game, or worth a look. Every text is safe for a terminal.
struct Finding {
  // Whether a finding that is no fault could break a re-run all the same.
  enum class Risk : uint8_t { kNone, kOpen, kAllowed };

  bool is_fault = true;
  std::string kind;  // One word, for programs. docs/doctor.md lists them.
  std::string what;
  std::vector<std::string> places;  // The functions, fields or globals at fault.
  std::string remedy;
  Risk risk = Risk::kNone;
};

constexpr size_t kMostPlaces = 8;

}  // namespace tickrec::doctor
