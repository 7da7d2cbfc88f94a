#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace tickrec::marks {

// Where the linker put one section of one object.
struct LinkedSection {
  std::string_view output;  // The library's section that it is part of.
  std::string_view name;
  std::string_view object;  // A path, or ARCHIVE(MEMBER).
  uint64_t address = 0;     // From the start of `output`, if that is not loaded.
  uint64_t size = 0;
};

// Reads what GNU ld writes for -Map, and leaves out empty sections. The views are into `map`.
std::vector<LinkedSection> read_link_map(std::string_view map);

}  // namespace tickrec::marks
