#include "gateway/workers.hpp"

#include <gmock/gmock.h>

#include "gateway/fake_fleet.hpp"
#include "gateway/query/summaries.hpp"

namespace tickrec::gateway {
namespace {

using namespace testing;

struct WorkersTest : ::testing::Test, FakeFleet {
  WorkersTest() {
    index.watchers.mark_changed = [this](const Mark& mark) { workers.review(mark); };
    add_recorders(3);
    for (size_t i = 0; i < kMarks; ++i) new_mark({0, 1, 2});
  }
  // How many marks the first `count` workers are offered. Each must go to its first choice.
  size_t enlist(int count, unsigned wanted) {
    size_t offered = 0;
    for (int i = 0; i < count; ++i) {
      protocol::Enlist request;
      request.set_address(fmt::format("w{}:1", i));
      request.set_wanted(wanted);
      const protocol::Enlist::Reply reply = workers.enlist(request);
      for (const Bytes& mark : reply.unproved())
        EXPECT_EQ(workers.verifier_of(mark), request.address());
      offered += reply.unproved_size();
    }
    return offered;
  }

  const Mark& prove(const Bytes& mark, const char* proof, const char* detail) {
    format::Hold hold;
    hold.mutable_mark()->set_id(mark);
    edit(hold, "proof", proof);
    edit(hold, "proof_detail", detail);
    return mark_of(hold);
  }

  static constexpr size_t kMarks = 3000;
  Workers workers{process.host().loop, index};
};

TEST_F(WorkersTest, EveryMarkIsOfferedOnceInFairShares) {
  enlist(30, 0);
  EXPECT_EQ(enlist(30, 150), kMarks);
  EXPECT_EQ(enlist(30, 150), 0);
}

TEST_F(WorkersTest, ASilentWorkersMarksGoToTheOthers) {
  enlist(30, 0);
  pass(kSilence - 1s);
  enlist(10, 0);
  pass(1s);
  EXPECT_EQ(enlist(10, kMarks), kMarks);
}

TEST_F(WorkersTest, ManyWorkersEnlistLessOftenAndAreStillMissed) {
  protocol::Enlist request;
  request.set_address("w0:1");
  enlist(100, 0);
  EXPECT_EQ(protocol::heartbeat_of(workers.enlist(request)), kHeartbeat);
  enlist(700, 0);
  EXPECT_EQ(protocol::heartbeat_of(workers.enlist(request)), 5s);
  pass(5s + kHeartbeat);
  EXPECT_TRUE(workers.is_up("w0:1"));
  pass(kHeartbeat);
  EXPECT_FALSE(workers.is_up("w0:1"));
}

TEST_F(WorkersTest, AMarkThatIsNotProvedIsOfferedAgain) {
  EXPECT_EQ(enlist(1, kMarks), kMarks);
  pass(119s);
  EXPECT_EQ(enlist(1, kMarks), 0);
  pass(1s);
  EXPECT_EQ(enlist(1, kMarks), kMarks);
}

TEST_F(WorkersTest, ABuildIsOfferedUntilAWorkerHasSampledIt) {
  const format::SessionInfo session = fake_session(random);
  protocol::Enlist request;
  request.set_address("w:1");
  request.set_wanted(1);
  Step last(1000);
  const auto offers_within = [&](std::chrono::seconds time) {
    int offers = 0;
    for (auto passed = 0s; passed < time; ++passed) {
      recorders[0].add(session, {Step(0), ++last}, true);
      pass(1s);
      offers += workers.enlist(request).samples_size();
    }
    return offers;
  };
  EXPECT_EQ(offers_within(100s), 1);
  EXPECT_EQ(offers_within(100s), 1);
  request.add_sampled(session.build());
  EXPECT_EQ(offers_within(300s), 0);
}

TEST_F(WorkersTest, AProofThatTellsOfAKillOrAPauseIsMadeAgain) {
  protocol::Enlist request;
  request.set_address("w:1");
  request.set_wanted(kMarks);
  const auto offered = workers.enlist(request).unproved();
  prove(offered[0], "diverged", "It crashed in step 2 (it was killed by signal 9 (Killed))");
  prove(offered[1], "failed", "steps 100 to 1000 take a worker over 10 minutes");
  prove(offered[2], "diverged", "It crashed in step 2 (it was killed by signal 11 (Segm");
  EXPECT_THAT(workers.enlist(request).unproved(),
              ::testing::UnorderedElementsAre(offered[0], offered[1]));
}

TEST_F(WorkersTest, AMarkThatAWorkerWasTooOldForIsNotFailedButGoesToANewerOne) {
  const auto offer = [&](const char* address) {
    protocol::Enlist request;
    request.set_address(address);
    request.set_wanted(kMarks);
    return workers.enlist(request).unproved();
  };
  const auto offered = offer("w:1");
  const Mark& good =
      prove(offered[0], "failed", "this log has format 2, and this tickrec reads 1; upgrade it");
  const Mark& bad = prove(offered[1], "failed", "the log has a gap at step 7");
  EXPECT_EQ(good.fact("proof"), "");
  EXPECT_TRUE(summarize(good).facts().empty());
  EXPECT_EQ(summarize(bad).facts().at("proof"), "failed");

  EXPECT_THAT(offer("w:1"), ::testing::ElementsAre(offered[0]));
}

}  // namespace
}  // namespace tickrec::gateway
