#include "base/step_set.hpp"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace tickrec {
namespace {

using Bits = std::bitset<40>;

Bits bits_of(const StepSet& set) {
  Bits bits;
  for (const StepRange range : set.ranges()) {
    const uint64_t first = range.first.number();
    EXPECT_TRUE((bits >> (first == 0 ? 0 : first - 1)).none())
        << "ranges touch or are out of order";
    for (Step step = range.first; step <= range.last; ++step) bits.set(step.number());
  }
  return bits;
}

TEST(StepSet, AgreesWithASetOfBits) {
  std::mt19937 random(1);
  const auto draw = [&](Bits& expected) {
    StepSet set;
    for (unsigned ranges = random() % 6; ranges > 0; --ranges) {
      const uint64_t first = random() % 32;
      const uint64_t last = first + random() % 8;
      set.add({Step(first), Step(last)});
      for (uint64_t step = first; step <= last; ++step) expected.set(step);
    }
    return set;
  };
  for (int round = 0; round < 2000; ++round) {
    Bits a;
    Bits b;
    const StepSet set_a = draw(a);
    const StepSet set_b = draw(b);
    ASSERT_EQ(bits_of(set_a), a);
    ASSERT_EQ(bits_of(set_a.without(set_b)), a & ~b);
    ASSERT_EQ(bits_of(set_a.within(set_b)), a & b);
  }
}

}  // namespace
}  // namespace tickrec
