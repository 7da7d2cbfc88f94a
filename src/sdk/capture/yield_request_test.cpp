#include "sdk/capture/yield_request.hpp"

#include <gtest/gtest.h>

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

TEST(YieldRequest, IsOwedOnlyByAScannerThatMayHaveDisplacedTheTickThread) {
  const Clock::time_point asked(1h);
  YieldRequest yield_request;
  yield_request.ask({3, asked});
  EXPECT_TRUE(yield_request.is_owed({3, asked + 20us}));
  EXPECT_FALSE(yield_request.is_owed({4, asked + 20us}));
  EXPECT_FALSE(yield_request.is_owed({3, asked + 4ms}));
}

}  // namespace
}  // namespace tickrec::capture
