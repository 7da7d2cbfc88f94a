#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

#include "base/fmt.hpp"

namespace tickrec {

// A step number. Step 0 is the world as created; step N is the world after N's actions.
class Step {
 public:
  constexpr Step() = default;
  constexpr explicit Step(uint64_t number) : number_(number) {}
  constexpr uint64_t number() const { return number_; }

  constexpr auto operator<=>(const Step&) const = default;
  constexpr Step operator+(uint64_t steps) const { return Step(number_ + steps); }
  // Stops at step 0.
  constexpr Step operator-(uint64_t steps) const {
    return Step(steps < number_ ? number_ - steps : 0);
  }
  // How many steps later this is than `earlier`; 0 if it is not later.
  constexpr uint64_t operator-(Step earlier) const { return (*this - earlier.number_).number_; }
  constexpr Step& operator++() { return *this = *this + 1; }

 private:
  uint64_t number_ = 0;
};

// The steps from `first` to `last`, both included.
struct StepRange {
  Step first;
  Step last;

  constexpr bool operator==(const StepRange&) const = default;
  constexpr bool empty() const { return last < first; }
  constexpr uint64_t count() const { return last - first + 1; }
  constexpr bool contains(Step step) const { return first <= step && step <= last; }
  constexpr bool overlaps(StepRange other) const {
    return first <= other.last && other.first <= last;
  }
  // The shortest range that takes in both.
  constexpr StepRange spanning(StepRange other) const {
    return {std::min(first, other.first), std::max(last, other.last)};
  }
};

}  // namespace tickrec

template <>
struct fmt::formatter<tickrec::Step> : tickrec::PlainFormatter {
  auto format(tickrec::Step step, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "{}", step.number());
  }
};

// "step 7" or "steps 7 to 9".
template <>
struct fmt::formatter<tickrec::StepRange> : tickrec::PlainFormatter {
  auto format(tickrec::StepRange range, fmt::format_context& context) const {
    if (range.first == range.last) return fmt::format_to(context.out(), "step {}", range.first);
    return fmt::format_to(context.out(), "steps {} to {}", range.first, range.last);
  }
};
