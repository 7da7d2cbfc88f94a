#include "sdk/room/visits.hpp"

#include <gtest/gtest.h>

#include "tickrec/game.h"

namespace tickrec::room {
namespace {

// Client 1 joins at step 10, and client 2 at step 300.
struct TwoVisits : testing::Test {
  TwoVisits() {
    act(TICKREC_ACTION_JOIN, 1, 10);
    act(TICKREC_ACTION_JOIN, 2, 300);
  }
  void act(decltype(Action::kind) kind, uint32_t client, uint64_t step) {
    Action action;
    action.kind = kind;
    action.client = client;
    visits.note(action, Step(step));
  }
  bool saw(uint32_t client, uint64_t step) const {
    return visits.may_have_seen(client, Step(step), 30);
  }

  Visits visits;
};

TEST_F(TwoVisits, ANewcomerHasSeenNoEarlierStepWhileAllOthersPlayOn) {
  act(TICKREC_ACTION_INPUT, 1, 299);
  EXPECT_FALSE(saw(2, 100));
  EXPECT_TRUE(saw(2, 295) && saw(1, 100) && saw(3, 100));
}

TEST_F(TwoVisits, ItMayBeOneWhoFellSilent) {
  act(TICKREC_ACTION_INPUT, 1, 110);
  EXPECT_TRUE(saw(2, 100));
}

TEST_F(TwoVisits, OrOneWhoLeft) {
  act(TICKREC_ACTION_LEAVE, 1, 400);
  EXPECT_TRUE(saw(2, 100));
}

}  // namespace
}  // namespace tickrec::room
