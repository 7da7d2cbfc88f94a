#pragma once

#include <sstream>
#include <string>

#include "base/step.hpp"

// The fact in which a worker names the steps that it re-ran. Only a widened mark needs it.
namespace tickrec::protocol {

constexpr const char* kProofStepsKey = "proof_steps";

inline std::string proof_steps_text(StepRange steps) {
  return fmt::format("{} to {}", steps.first, steps.last);
}

inline bool proof_covers(const std::string& text, StepRange window) {
  std::istringstream words(text);
  uint64_t first = 0;
  uint64_t last = 0;
  std::string to;
  return words >> first >> to >> last && Step(first) <= window.first && window.last <= Step(last);
}

}  // namespace tickrec::protocol
