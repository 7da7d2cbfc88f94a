#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "protocol/newer_format.hpp"

namespace tickrec::protocol {

// Whether a mark's proof tells only of the worker that made it: one that was too old for the mark,
// or that took a kill or a pause from outside for the game's doing, or that found no copy.
// Only earlier releases store such words.
inline bool is_void_proof(std::string_view proof, std::string_view detail) {
  constexpr std::array kInterruptions = {
      "killed by signal 1 (", "killed by signal 2 (",
      "killed by signal 9 (", "killed by signal 15 (",
      "take a worker over ",  "is lost: no recorder has a copy",
      "the game hung while ", "the game's process reached its memory limit"};
  const auto is_told = [&](std::string_view words) { return detail.find(words) != detail.npos; };
  if (proof == "failed" && tells_of_newer_format(detail)) return true;
  return (proof == "failed" || proof == "diverged") && std::ranges::any_of(kInterruptions, is_told);
}

}  // namespace tickrec::protocol
