#pragma once

#include <map>
#include <vector>

#include "game/instrument/entries.hpp"

namespace tickrec::marks {

// What becomes of each instruction of a library, so that its marked copy runs instead: calls stay
// where they were, and each entry leads to the copy before anything is stored.
struct DetourPlan {
  enum class Role : uint8_t {
    kGone,    // Its bytes trap, or hold a jump. If it is a call, the copy does its work.
    kStays,   // It stores nothing. A call is aimed at the copy.
    kJump,    // To its copy.
    kHop,     // A short jump, to a jump in a gap nearby.
    kAsItIs,  // It is in a function that is unmarked.
  };

  // Throws kRefused if the start of a function has no room for a jump.
  DetourPlan(const Code& code, const Entries& entries);

  bool keeps(size_t index) const {
    return roles[index] == Role::kStays || roles[index] == Role::kAsItIs;
  }

  std::vector<Role> roles;
  // Its function has no room for its jumps, or may be entered anywhere. So only its start leads to
  // the copy, which must say so before it goes back there.
  std::vector<bool> is_unmarked;
  std::map<size_t, uint64_t> gaps;  // By the index of each hop.
};

constexpr uint64_t kJumpBytes = 5;
constexpr uint64_t kShortJumpBytes = 2;

}  // namespace tickrec::marks
