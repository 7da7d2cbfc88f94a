#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "common/step_cost.hpp"
#include "wire/console.hpp"

namespace ashfall {

// Reports each step once both its cost and its hash are known. A heavy step's hash comes late.
class StepReport {
 public:
  struct Cost {
    uint64_t step = 0;
    games::StepCost time;
    bool late = false;
  };

  StepReport(Console console, bool hashed) : console_(console), hashed_(hashed) {}

  // Only remembers it, since this is called inside the step that is being timed.
  void add_hash(std::optional<uint64_t> hash) { hashes_.push_back(hash); }
  void add_cost(const Cost& cost);
  void print_ready();

 private:
  Console console_;
  bool hashed_;
  std::deque<Cost> costs_;
  std::deque<std::optional<uint64_t>> hashes_;
};

}  // namespace ashfall
