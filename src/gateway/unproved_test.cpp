#include "gateway/unproved.hpp"

#include <gmock/gmock.h>

#include "gateway/fake_fleet.hpp"
#include "gateway/query/summaries.hpp"

namespace tickrec::gateway {
namespace {

using namespace testing;
using protocol::WorkerNews;
using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

struct UnprovedTest : ::testing::Test, FakeFleet {
  UnprovedTest() {
    index.watchers.mark_changed = [this](const Mark& mark) { unproved.review(mark); };
    add_recorders(3);
    for (size_t i = 0; i < kMarks; ++i) new_mark({0, 1, 2});
  }
  const Recorder& known(size_t recorder) {
    return *index.fleet().find(RecorderId(recorders[recorder].info.id()));
  }
  // What these holders are told, each of which keeps it in hand.
  std::vector<Bytes> named(std::initializer_list<size_t> holders) {
    std::vector<Bytes> marks;
    for (const size_t holder : holders) {
      WorkerNews::Reply reply;
      news[holder].set_wanted(kMarks);
      unproved.name(known(holder), news[holder], reply);
      for (const protocol::Unproved& each : reply.unproved()) {
        marks.push_back(each.mark());
        *news[holder].add_in_hand() = each;
      }
    }
    return marks;
  }
  const Mark& prove(const Bytes& mark, const char* proof, const char* detail) {
    format::Hold hold;
    hold.mutable_mark()->set_id(mark);
    edit(hold, "proof", proof);
    edit(hold, "proof_detail", detail);
    return mark_of(hold);
  }
  void hear_worker(const char* address, float spare_cores, unsigned peoples_jobs) {
    protocol::WorkerState state;
    state.mutable_load()->set_address(address);
    state.mutable_load()->set_slots(1);
    state.mutable_load()->set_spare_cores(spare_cores);
    state.mutable_load()->set_jobs_ahead(peoples_jobs);
    workers.hear_directly(state);
  }

  static constexpr size_t kMarks = 300;
  Workers workers{process.host(), index.fleet()};
  Unproved unproved{process.host().loop, index, workers};
  std::map<size_t, WorkerNews> news;
};

TEST_F(UnprovedTest, EveryMarkIsNamedToOneHolderInFairSharesUntilItIsInHand) {
  std::set<Bytes> all;
  for (const size_t holder : {0, 1, 2}) {
    const std::vector<Bytes> marks = named({holder});
    EXPECT_NEAR(marks.size(), kMarks / 3.0, kMarks / 8.0);
    for (const Bytes& mark : marks) EXPECT_TRUE(all.insert(mark).second);
  }
  EXPECT_EQ(all.size(), kMarks);
  EXPECT_EQ(named({0, 1, 2}).size(), 0);
  news.clear();
  EXPECT_EQ(named({0, 1, 2}).size(), kMarks);
}

TEST_F(UnprovedTest, ASilentHoldersMarksGoToTheOthers) {
  const size_t of_others = named({1, 2}).size();
  recorders[0].silent = true;
  pass(kSilence + 1s);
  EXPECT_EQ(of_others + named({1, 2}).size(), kMarks);
}

TEST_F(UnprovedTest, NoneIsNamedWhilePeopleFillTheWorkersThatHaveTheSpareCores) {
  const auto pass_with_jobs = [&](unsigned on_the_idle_one) {
    for (int second = 0; second < 12; ++second) {
      pass(1s);
      hear_worker("idle:1", 1, on_the_idle_one);
      hear_worker("beside-rooms:1", 0.3F, 1 - on_the_idle_one);
    }
  };
  pass_with_jobs(1);
  EXPECT_EQ(named({0, 1, 2}).size(), 0);
  pass_with_jobs(0);
  EXPECT_EQ(named({0, 1, 2}).size(), kMarks);
}

TEST_F(UnprovedTest, ABuildIsOfferedUntilAWorkerHasSampledIt) {
  const format::SessionInfo session = fake_session(random);
  news[0].set_wanted(1);
  Step last(1000);
  const auto offers_within = [&](std::chrono::seconds time) {
    int offers = 0;
    for (auto passed = 0s; passed < time; ++passed) {
      recorders[0].add(session, {Step(0), ++last}, true);
      pass(1s);
      WorkerNews::Reply reply;
      unproved.name(known(0), news[0], reply);
      offers += reply.samples_size();
    }
    return offers;
  };
  EXPECT_EQ(offers_within(100s), 1);
  EXPECT_EQ(offers_within(100s), 1);
  news[0].add_sampled(session.build());
  EXPECT_EQ(offers_within(300s), 0);
}

TEST_F(UnprovedTest, AProofThatTellsOfAKillOrAPauseIsMadeAgain) {
  const std::vector<Bytes> marks = named({0, 1, 2});
  for (const Bytes& mark : marks) prove(mark, "verified", "");
  prove(marks[0], "diverged", "It crashed in step 2 (it was killed by signal 9 (Killed))");
  prove(marks[1], "failed", "steps 100 to 1000 take a worker over 10 minutes");
  prove(marks[2], "diverged", "It crashed in step 2 (it was killed by signal 11 (Segm");
  news.clear();
  EXPECT_THAT(named({0, 1, 2}), UnorderedElementsAre(marks[0], marks[1]));
}

TEST_F(UnprovedTest, AMarkThatAWorkerWasTooOldForIsNotFailedButNamedAgain) {
  const std::vector<Bytes> marks = named({0, 1, 2});
  for (const Bytes& mark : marks) prove(mark, "verified", "");
  const Mark& good =
      prove(marks[0], "failed", "this log has format 2, and this tickrec reads 1; upgrade it");
  const Mark& bad = prove(marks[1], "failed", "the log has a gap at step 7");
  EXPECT_EQ(good.fact("proof"), "");
  EXPECT_TRUE(summarize(good).facts().empty());
  EXPECT_EQ(summarize(bad).facts().at("proof"), "failed");
  news.clear();
  EXPECT_THAT(named({0, 1, 2}), ElementsAre(marks[0]));
}

TEST_F(UnprovedTest, ManyWorkersThatCallDirectlyDoSoLessOftenAndAreStillMissed) {
  protocol::WorkerState state;
  const auto hear = [&](int count) {
    os::Duration period{};
    for (int i = count; i-- > 0;) {
      state.mutable_load()->set_address(fmt::format("w{}:1", i));
      period = workers.hear_directly(state);
    }
    pass(kHeartbeat);
    return period;
  };
  hear(99);
  EXPECT_EQ(hear(99), kHeartbeat);
  hear(700);
  EXPECT_EQ(hear(700), 5s);
  pass(5s);
  EXPECT_TRUE(workers.is_up("w0:1"));
  pass(kHeartbeat);
  EXPECT_FALSE(workers.is_up("w0:1"));
}

}  // namespace
}  // namespace tickrec::gateway
