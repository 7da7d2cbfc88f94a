#include "world/courtesy.hpp"

#include <gtest/gtest.h>

namespace tickrec::world {
namespace {

using namespace std::chrono_literals;

TEST(Courtesy, IsOwedOnlyByAScannerThatMayHaveDisplacedTheTickThread) {
  const Clock::time_point asked(1h);
  Courtesy courtesy;
  courtesy.ask({3, asked});
  EXPECT_TRUE(courtesy.is_owed({3, asked + 20us}));
  EXPECT_FALSE(courtesy.is_owed({4, asked + 20us}));
  EXPECT_FALSE(courtesy.is_owed({3, asked + 4ms}));
}

}  // namespace
}  // namespace tickrec::world
