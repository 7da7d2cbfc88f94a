#include "schedule/queue.hpp"

#include <gmock/gmock.h>

#include "os/scope.hpp"
#include "sim/universe.hpp"

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;
using protocol::Query;
using testing::ElementsAre;

struct QueueTest : testing::Test {
  os::Task<> job(std::string name) {
    started.push_back(name);
    co_await os::sleep(process.host().loop, 10s);
  }
  os::Task<> pass(std::string name, Urgency urgency) {
    const os::Outcome<> passed = co_await os::attempt(queue.pass(job(name), urgency, 10s));
    if (!passed) refused.push_back(name);
  }
  void add(const std::string& name, Urgency urgency) {
    tasks.spawn(pass(name, urgency));
    universe.run_for(1ms);
  }

  sim::Universe universe;
  sim::Process process{universe, "worker"};
  Queue queue{process.host().loop, 1};
  std::vector<std::string> started;
  std::vector<std::string> refused;
  os::Scope tasks{process.host().loop};
};

TEST_F(QueueTest, APersonWaitsOnlyForPeopleAndABatchOnlyForThemAndBatches) {
  add("first verification", Query::VERIFICATION);
  add("second verification", Query::VERIFICATION);
  add("first batch", Query::BATCH);
  add("second batch", Query::BATCH);
  add("ana", Query::PERSON);
  add("ben", Query::PERSON);
  EXPECT_THAT(std::exchange(started, {}), ElementsAre("first verification", "first batch", "ana"));
  universe.run_for(1min);
  EXPECT_THAT(started, ElementsAre("ben", "second batch", "second verification"));
}

TEST_F(QueueTest, ALineFullOfBatchesTurnsNoPersonAwayAndIsNoPartOfTheirLoad) {
  for (size_t count = 0; count <= Queue::kMostWaiting; ++count) add("batch", Query::BATCH);
  add("one too many", Query::BATCH);
  EXPECT_EQ(queue.load_for(Query::PERSON, 1).jobs_ahead(), 0);
  add("ana", Query::PERSON);
  EXPECT_THAT(refused, ElementsAre("one too many"));
}

os::Task<> hold(QueueTest& test, std::string name, Queue::Terms terms) {
  Queue::Place place(test.queue, std::move(terms));
  co_await place.await_turn();
  co_await test.job(name);
}

TEST_F(QueueTest, AnOfferWaitsBehindYoungerJobsButNotForEver) {
  const Queue::Terms needed{.urgency = Query::PERSON, .work = 10s, .cores = 1};
  Queue::Terms offer = needed;
  offer.is_an_offer = true;
  tasks.spawn(hold(*this, "running", needed));
  tasks.spawn(hold(*this, "offer", offer));
  universe.run_for(1s);
  tasks.spawn(hold(*this, "soon after", needed));
  universe.run_for(Queue::kLongJob);
  tasks.spawn(hold(*this, "long after", needed));
  universe.run_for(1min);
  EXPECT_THAT(started, ElementsAre("running", "soon after", "offer", "long after"));
}

TEST_F(QueueTest, AJobThatWantsACoreOfItsOwnSharesOnlyWithAMuchLongerOne) {
  Queue two_slots{process.host().loop, 2};
  const auto terms = [](os::Duration work) {
    return Queue::Terms{.urgency = Query::PERSON, .work = work, .cores = 0.5};
  };
  const Queue::Place first(two_slots, terms(4s));
  EXPECT_TRUE(Queue::Place(two_slots, terms(2s)).must_wait());
  EXPECT_FALSE(Queue::Place(two_slots, terms(1s)).must_wait());
  EXPECT_FALSE(Queue::Place(two_slots, {Query::PERSON, 2s}).must_wait());
}

TEST_F(QueueTest, AShortJobDoesNotWaitBehindOneThatWaitsForALongerOne) {
  Queue two_slots{process.host().loop, 2};
  const auto terms = [](os::Duration work) {
    return Queue::Terms{.urgency = Query::PERSON, .work = work, .cores = 1};
  };
  const Queue::Place first(two_slots, terms(7s));
  const Queue::Place second(two_slots, terms(2500ms));
  EXPECT_TRUE(second.must_wait());
  EXPECT_FALSE(Queue::Place(two_slots, terms(1s)).must_wait());
}

TEST_F(QueueTest, TokensTakeTurnsAndEachOnesOldestGoesFirst) {
  for (const char* name : {"ci 1", "ci 2", "ci 3"})
    tasks.spawn(hold(*this, name, {Query::BATCH, 10s, "ci"}));
  universe.run_for(1s);
  tasks.spawn(hold(*this, "ana young", {Query::BATCH, 10s, "ana"}));
  tasks.spawn(hold(*this, "ana old", {Query::BATCH, 10s, "ana", 5s}));
  universe.run_for(1min);
  EXPECT_THAT(started, ElementsAre("ci 1", "ana old", "ci 2", "ana young", "ci 3"));
}

TEST_F(QueueTest, OneTokensFullLineTurnsNoOtherAway) {
  for (size_t count = 0; count <= Queue::kMostWaiting; ++count) add("batch", Query::BATCH);
  tasks.spawn(hold(*this, "ana", {Query::BATCH, 10s, "ana"}));
  universe.run_for(15s);
  EXPECT_THAT(started, ElementsAre("batch", "ana"));
}

TEST_F(QueueTest, APersonsShortJobWaitsOnlyForShortOnes) {
  for (const char* name : {"long 1", "long 2"}) add(name, Query::PERSON);
  for (const char* name : {"short 1", "short 2"})
    tasks.spawn(hold(*this, name, {Query::PERSON, 1s}));
  universe.run_for(1s);
  EXPECT_THAT(started, ElementsAre("long 1", "short 1"));
}

TEST_F(QueueTest, WorkThatIsLeftFallsAtTheMachinesSpeed) {
  add("ana", Query::PERSON);
  universe.run_for(4s);
  EXPECT_NEAR(queue.load_for(Query::PERSON, 0.5).work_ahead_ms(), 8000, 5);
}

}  // namespace
}  // namespace tickrec::schedule
