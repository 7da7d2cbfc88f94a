#include "base/step_record.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace tickrec {
namespace {

Bytes packed(const std::vector<Action>& actions) {
  Bytes bytes;
  for (const Action& action : actions) append_action(bytes, action);
  return bytes;
}

const Action kA{1, 7, 300, "A"};
const Action kB{65535, UINT32_MAX, 0, ""};

TEST(Actions, RepeatsAndOrderSurvivePacking) {
  const std::vector<Action> actions{kA, kA, kB};
  const Bytes bytes = packed(actions);
  EXPECT_EQ(unpack_actions(bytes), actions);
  EXPECT_THROW(unpack_actions(BytesView(bytes).substr(0, bytes.size() - 1)), Error);
}

TEST(Chain, DependsOnOrderStepAndHistory) {
  const Chain start = first_chain(1, "config");
  const Chain chain = next_chain(start, Step(1), packed({kA, kB}));
  EXPECT_NE(chain, next_chain(start, Step(1), packed({kB, kA})));
  EXPECT_NE(chain, next_chain(start, Step(2), packed({kA, kB})));
  EXPECT_NE(chain, next_chain(first_chain(2, "config"), Step(1), packed({kA, kB})));
}

}  // namespace
}  // namespace tickrec
