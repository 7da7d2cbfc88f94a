#include "http/allowances.hpp"

#include <gtest/gtest.h>

#include "sim/universe.hpp"

namespace tickrec::http {
namespace {

struct AllowancesTest : ::testing::Test {
  // Of a hundred thousand requests at once, each for the caller that `name` gives.
  template <typename Name>
  double admitted(const std::string& peer, Name name) {
    Request request;
    request.peer = peer;
    double count = 0;
    for (int number = 0; number < 100'000; ++number) {
      request.headers["x-real-ip"] = name(number);
      count += allowances.admit(request, false) ? 1 : 0;
    }
    return count;
  }

  sim::Universe universe{1};
  sim::Process process{universe, "gateway"};
  Allowances allowances{process.host().loop};
};

TEST_F(AllowancesTest, OneCallerOfAProxyLeavesAnotherItsWholeAllowance) {
  EXPECT_NEAR(admitted("10.0.0.9", [](int) { return "10.1.0.1"; }), Allowances::kInBurst, 1);
  EXPECT_NEAR(admitted("10.0.0.9", [](int) { return "10.1.0.2"; }), Allowances::kInBurst, 1);
}

TEST_F(AllowancesTest, AMachineThatMakesUpCallersGetsOnlyAProxysAllowance) {
  const auto made_up = [](int number) { return std::to_string(number); };
  const double most = Allowances::kCallersInAProxy * Allowances::kInBurst;
  EXPECT_NEAR(admitted("10.0.0.9", made_up), most, 1);
  EXPECT_NEAR(admitted("10.0.0.8", made_up), most, 1);
}

}  // namespace
}  // namespace tickrec::http
