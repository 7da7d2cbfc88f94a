#include <gmock/gmock.h>

#include <map>
#include <ranges>

#include "plays/presses.hpp"
#include "schedule/scheduler.hpp"

namespace tickrec::plays {
namespace {

using namespace std::chrono_literals;
using protocol::PlayedSegment;
using testing::Each;
using testing::ElementsAre;

// A window of four segments, of a second each.
class Dealing : public testing::Test {
 protected:
  TimedWorker& start(const std::string& name, double spare_cores = 1, unsigned slots = 2) {
    sim::Process& process = running.try_emplace(name, universe, name).first->second;
    auto& worker = process.start<TimedWorker>(universe, process, name, slots);
    worker.player.spare_cores = spare_cores;
    worker.player.meddle = [this, name](size_t first, size_t place, PlayedSegment* played) {
      if (played == nullptr) starters[first] = name;
      if (played != nullptr) ++times_played.at(place);
      return !meddle || meddle(first, place, played);
    };
    listed.push_back(worker.load(protocol::Query::PERSON));
    return *(workers[name] = &worker);
  }
  void start_several(int count) {
    while (count-- > 0) start(fmt::format("w{}", listed.size()));
  }
  void begin(os::Duration points_come = 0s) {
    began = universe.now();
    job = window.job(asker.host().loop, asker.host().loop.now() + points_come);
    asking.spawn(deal());
  }
  os::Task<> deal() {
    outcome = co_await os::attempt(scheduler.deal(query, job, choice));
    ended = universe.now();
  }
  // How long it took. It checks the answer, and that no play is left running.
  os::Duration finish() {
    EXPECT_TRUE(universe.run_until([this] { return outcome.has_value(); }, 10min));
    const schedule::Dealt& dealt = *outcome.value();
    EXPECT_EQ(dealt.whole ? dealt.whole->body() : whole_answer, whole_answer);
    EXPECT_EQ(dealt.segments.size(), dealt.whole ? 0 : window.segments);
    for (size_t place = 0; place < dealt.segments.size(); ++place) {
      EXPECT_EQ(dealt.segments[place].played.evidence(), fmt::format("mark {}", place));
      EXPECT_EQ(dealt.segments[place].played.entry_hash(), std::to_string(place));
    }
    for (auto& [name, process] : running) process.resume();
    universe.run_for(100ms + 2 * universe.wires.longest_delay * (universe.wires.lateness > 0));
    for (const auto& [name, worker] : workers)
      EXPECT_TRUE(universe.wires.loss > 0 || worker->queue.running() == 0) << name;
    return ended - began;
  }
  os::Duration cpu() const {
    os::Duration all{};
    for (const auto& [name, worker] : workers) all += worker->player.cpu;
    return all;
  }

  sim::Universe universe;
  Window window{.name = "mark", .steps_in_a_segment = 500, .step = 2ms, .opening = 100ms};
  std::string whole_answer = "mark";
  std::function<bool(size_t, size_t, PlayedSegment*)> meddle;
  std::vector<int> times_played = std::vector(4, 0);
  std::map<size_t, std::string> starters;  // The last to have opened each segment.
  std::map<std::string, sim::Process> running;
  std::map<std::string, TimedWorker*> workers;
  std::vector<protocol::WorkerLoad> listed;
  protocol::Query query;
  schedule::Job job;
  schedule::WorkerChoice choice{.workers = [this] { return listed; }, .timeout = 5min};
  std::optional<os::Outcome<schedule::Dealt>> outcome;
  os::Time began;
  os::Time ended;
  sim::Process asker{universe, "asker"};
  schedule::Scheduler scheduler{asker.host()};
  os::Scope asking{asker.host().loop};
};

TEST_F(Dealing, IdleWorkersEachPlayOneSegment) {
  start_several(6);
  begin();
  EXPECT_LT(finish(), 1200ms);
  EXPECT_THAT(times_played, Each(1));
  EXPECT_LT(cpu(), 4450ms);
}

TEST_F(Dealing, ItStartsAtOnceAndSplitsWhenThePointsCome) {
  start_several(6);
  begin(1500ms);
  EXPECT_LT(finish(), 2700ms);
  EXPECT_THAT(times_played, Each(1));
}

TEST_F(Dealing, PointsThatNeverComeCostNothing) {
  start_several(6);
  begin(1h);
  EXPECT_LT(finish(), 4150ms);
  EXPECT_EQ(cpu(), 4100ms);
}

TEST_F(Dealing, AQuickWorkerIsGivenMoreThanASlowOne) {
  start("slow", 0.3);
  start("quick");
  begin();
  EXPECT_LT(finish(), 3800ms);
  EXPECT_THAT(times_played, Each(1));
}

TEST_F(Dealing, AWorkerThatWouldEndLastIsGivenNothing) {
  start("slow", 0.34);
  const TimedWorker& slowest = start("slowest", 0.05);
  start("quick");
  begin();
  finish();
  EXPECT_EQ(starters.at(0), "quick");
  EXPECT_EQ(slowest.player.cpu, 0s);
}

TEST_F(Dealing, OneCoreLeavesItWhole) {
  start("only");
  begin();
  finish();
  EXPECT_EQ(outcome.value()->plays.size(), 1);
}

TEST_F(Dealing, EveryIdleCoreOfOneWorkerIsUsed) {
  start("large", 4, 8);
  begin();
  EXPECT_LT(finish(), 1300ms);
  EXPECT_EQ(starters.size(), 4);
}

TEST_F(Dealing, FewDearWorldsAreFetchedHoweverManyWorkersAreIdle) {
  window.opening = 1500ms;
  start_several(8);
  begin();
  finish();
  EXPECT_EQ(outcome.value()->plays.size(), 2);
}

TEST_F(Dealing, WhatGainsNothingIsLeftWhole) {
  window.opening = 5s;
  start_several(4);
  begin();
  finish();
  EXPECT_EQ(outcome.value()->plays.size(), 1);
}

TEST_F(Dealing, NoMorePlaysRunAtOnceThanAreAllowed) {
  start_several(6);
  begin();
  job.most_plays = 2;
  EXPECT_LT(finish(), 2200ms);
  EXPECT_EQ(starters.size(), 2);
}

TEST_F(Dealing, PlaysThatStandStillLeaveRoomForOthers) {
  start_several(6);
  begin();
  job.most_plays = 2;
  Window stuck = window;
  stuck.wait_to_open = 1h;
  job.play = [&, dealt = 0](size_t first, size_t) mutable {
    return (++dealt <= 2 ? stuck : window).play_from(first);
  };
  EXPECT_LT(finish(), 6s);
}

TEST_F(Dealing, ABatchThatStandsStillIsReplacedThoughEveryCoreIsTaken) {
  window.segments = 1;
  start_several(4);
  query.set_urgency(protocol::Query::BATCH);
  std::list<schedule::Queue::Place> others;
  for (const auto& [name, worker] : workers)
    others.emplace_back(worker->queue, schedule::Queue::Terms{protocol::Query::BATCH, 1s});
  begin();
  Window stuck = window;
  stuck.wait_to_open = 1h;
  // So does its first replacement.
  job.play = [&, dealt = 0](size_t first, size_t) mutable {
    return (++dealt <= 2 ? stuck : window).play_from(first);
  };
  universe.run_for(5s);
  others.clear();
  EXPECT_LT(finish(), 15s);
}

TEST_F(Dealing, NoHedgeIsTriedThatWouldWaitForTheSameSlowHolders) {
  window.segments = 1;
  window.steps_in_a_segment = 2000;
  window.wait_to_open = 3s;
  start("slow", 0.6);
  begin();
  universe.run_for(3300ms);
  start_several(20);
  EXPECT_LT(finish(), 10s);
  EXPECT_EQ(outcome.value()->plays.size(), 1);
}

class DealingBesideAnother : public Dealing {
 protected:
  void begin_other(const Window& its_window) {
    other_job = its_window.job(other.host().loop, os::kNever);
    other_job.most_plays = 1;
    others_asking.spawn(deal_other());
    universe.run_for(300ms);
  }
  os::Task<> deal_other() { co_await os::attempt(others_scheduler.deal(query, other_job, choice)); }

  sim::Process other{universe, "other"};
  schedule::Scheduler others_scheduler{other.host()};
  schedule::Job other_job;
  os::Scope others_asking{other.host().loop};
};

TEST_F(DealingBesideAnother, APlayThatLeavesItsCoreUnusedHoldsUpNobody) {
  start("only");
  Window stuck = window;
  stuck.wait_to_open = 1h;
  begin_other(stuck);
  begin();
  universe.run_for(1s);
  EXPECT_EQ(starters.size(), 1);
}

os::Task<> keep_bringing_old_jobs(os::Loop& loop, schedule::Queue& queue) {
  for (;;) {
    schedule::Queue::Place place(queue,
                                 {.work = 300ms, .token = "server/asker", .age = 1h, .cores = 1});
    co_await place.await_turn();
    co_await os::sleep(loop, 300ms);
  }
}

TEST_F(Dealing, APlayLeavesALineThatAlwaysSeemsAboutToEnd) {
  schedule::Queue& queue = start("quick").queue;
  start("slow", 0.3);
  os::Loop& loop = running.at("quick").host().loop;
  os::Scope others(loop);
  for (int count = 0; count < 3; ++count) others.spawn(keep_bringing_old_jobs(loop, queue));
  begin(1h);
  ASSERT_TRUE(universe.run_until([this] { return outcome.has_value(); }, 1min));
  EXPECT_EQ(starters.at(0), "slow");
}

TEST_F(DealingBesideAnother, ThePlaysOfACallerThatHasGoneStandAside) {
  start("only");
  query.set_is_cold(true);  // Or they would share one play.
  window.steps_in_a_segment = 900;
  for (int count = 0; count < 5; ++count) begin_other(window);
  other.pause();
  starters.clear();
  begin();
  universe.run_for(3s);
  EXPECT_EQ(starters.size(), 1);
  EXPECT_EQ(workers.at("only")->queue.running(), 2);
}

class DealingWithAFaultIn : public Dealing, public testing::WithParamInterface<size_t> {
 protected:
  const std::string& victim() {
    start_several(6);
    begin();
    universe.run_for(500ms);
    return starters.at(GetParam());
  }
};
INSTANTIATE_TEST_SUITE_P(Segment, DealingWithAFaultIn, testing::Values(0, 1, 3));

TEST_P(DealingWithAFaultIn, AStarvedWorkerThatAnswersPingsIsReplaced) {
  TimedWorker& worker = *workers.at(victim());
  worker.told_cores = std::exchange(worker.player.spare_cores, 0.02);
  EXPECT_LT(finish(), 2300ms);
  EXPECT_THAT(times_played, Each(1));
}

TEST_P(DealingWithAFaultIn, AFrozenWorkerIsReplaced) {
  running.at(victim()).pause();
  EXPECT_LT(finish(), 2700ms);
  EXPECT_THAT(times_played, Each(1));
}

TEST_P(DealingWithAFaultIn, ADeadWorkerIsReplaced) {
  const std::string name = victim();
  workers.erase(name);
  running.erase(name);
  EXPECT_LT(finish(), 2700ms);
  EXPECT_THAT(times_played, Each(1));
}

TEST_F(Dealing, WhatADeadWorkerHadFinishedIsNotPlayedAgain) {
  start("first");
  begin();
  universe.run_for(2500ms);
  workers.clear();
  running.clear();
  start("second");
  EXPECT_LT(finish(), 6500ms);
  EXPECT_THAT(times_played, Each(1));
}

TEST_F(Dealing, APlayThatCannotBeSplitLeavesAStarvedWorker) {
  window.counts_steps = false;
  start("starved", 0.02).told_cores = 1;
  start("other", 0.9);
  query.set_play(window.play_from(0));
  query.set_work_ms(4100);
  begin();
  job = schedule::in_one_piece(query);
  EXPECT_LT(finish(), 6500ms);
}

TEST_F(Dealing, AGameThatIsSlowerThanWasThoughtIsNotPlayedTwice) {
  start_several(8);
  begin();
  job.time_for_a_step /= 5;
  EXPECT_LT(finish(), 1600ms);
  EXPECT_LT(cpu(), 4600ms);
}

TEST_F(Dealing, SlowHoldersDoNotMultiplyThePlays) {
  window.wait_to_open = 20s;
  start_several(30);
  begin();
  EXPECT_LT(finish(), window.wait_to_open + window.time_to_play());
  EXPECT_LT(cpu(), 2 * window.time_to_play() + 1s);
  EXPECT_LE(outcome.value()->plays.size(), 12);
}

TEST_F(Dealing, ACallerThatWasPausedRepeatsNothing) {
  start_several(8);
  begin();
  universe.run_for(400ms);
  asker.pause();
  universe.run_for(3s);
  asker.resume();
  EXPECT_LT(finish(), 3450ms);
  EXPECT_EQ(outcome.value()->plays.size(), 4);
}

TEST_F(Dealing, ACallerBlamesNoWorkerForItsOwnLongPause) {
  choice.waits = false;
  start_several(2);
  begin();
  universe.run_for(400ms);
  // So that its tick comes before any reply, as it can over real connections.
  for (auto& [name, process] : running) process.pause();
  asker.pause();
  universe.run_for(20s);
  asker.resume();
  universe.run_for(50ms);
  for (auto& [name, process] : running) process.resume();
  EXPECT_LT(finish(), 24s);
}

TEST_F(Dealing, APointThatCannotBeFetchedIsPlayedThrough) {
  start_several(6);
  meddle = [](size_t first, size_t, PlayedSegment*) { return first != 2; };
  begin();
  EXPECT_LT(finish(), 2200ms);
  EXPECT_THAT(times_played, Each(1));
}

TEST_F(Dealing, PointsWhoseOneHolderIsLostAreNotTriedOneByOne) {
  start_several(6);
  begin();
  for (schedule::Segment& segment : job.segments | std::views::drop(1)) segment.is_fragile = true;
  Window cut_off = window;
  cut_off.wait_to_open = 20s;
  job.play = [&](size_t first, size_t) {
    return (first > 0 && universe.now() > began + 500ms ? cut_off : window).play_from(first);
  };
  universe.run_for(900ms);
  const std::string lost = starters.at(3);
  universe.run_for(150ms);
  workers.at(lost)->player.spare_cores = 0;
  universe.run_for(100ms);
  workers.erase(lost);
  running.erase(lost);
  // It is missed after 1.2 s, its point is awaited for the length of a play, and one follows.
  EXPECT_LT(finish(), 3s + 2 * window.time_to_play());
}

TEST_F(Dealing, PlaysThatAllWaitForTheirPointsAreNotRaced) {
  start_several(20);
  begin();
  Window late = window;
  late.wait_to_open = 1500ms;
  job.play = [&](size_t first, size_t) { return (first > 0 ? late : window).play_from(first); };
  EXPECT_LT(finish(), 2800ms);
  EXPECT_EQ(outcome.value()->plays.size(), 4);
}

TEST_F(Dealing, PlaysThatHaveLongAwaitedTheirPointsStayWhenTheFirstWorldComes) {
  start_several(4);
  window.world_comes = (universe.now() + 8s).time_since_epoch();
  window.between_points = 100ms;
  begin();
  EXPECT_LT(finish(), 9600ms);
  EXPECT_THAT(times_played, Each(1));
}

TEST_F(Dealing, AfterOneBadSegmentOnlyItAndTheOneBeforeArePlayedAgain) {
  start_several(6);
  meddle = [](size_t first, size_t, PlayedSegment* played) { return first != 3 || !played; };
  begin();
  finish();
  EXPECT_THAT(times_played, ElementsAre(1, 1, testing::Le(2), 2));
}

TEST_F(Dealing, ASegmentThatDoesNotJoinIsNeverAccepted) {
  start_several(6);
  meddle = [](size_t first, size_t place, PlayedSegment* played) {
    if (first == 2 && place == 2 && played != nullptr) played->set_entry_hash("another world");
    return true;
  };
  begin();
  finish();
  EXPECT_THAT(times_played, ElementsAre(1, testing::Le(2), 2, 1));
}

TEST_F(Dealing, OnlyAPlayFromTheStartSaysThatTheWindowFails) {
  start_several(6);
  meddle = [](size_t, size_t place, PlayedSegment* played) { return place != 3 || !played; };
  whole_answer = "mark failed in 3";
  begin();
  finish();
  EXPECT_TRUE(outcome.value()->whole);
  EXPECT_EQ(times_played[3], 3);
}

TEST_F(Dealing, OnlyAPlayThatWasMeantForItGoesOnIntoASegmentThatNeedsPreparing) {
  start_several(4);
  std::set<size_t> prepared;
  meddle = [&](size_t first, size_t place, PlayedSegment*) { return first != 3 || place != 3; };
  begin();
  job.segments.back().time_to_prepare = 1ms;
  job.play = [&](size_t first, size_t end) {
    if (end == window.segments) prepared.insert(first);
    return window.play_from(first);
  };
  finish();
  const schedule::Dealt& dealt = *outcome.value();
  EXPECT_TRUE(dealt.whole || prepared.contains(dealt.segments.back().origin));
  EXPECT_GT(dealt.plays.size(), 4);
}

TEST_F(Dealing, AFullFleetSplitsNothing) {
  start_several(3);
  std::list<schedule::Queue::Place> others;
  for (const auto& [name, worker] : workers)
    others.emplace_back(worker->queue, schedule::Queue::Terms{protocol::Query::PERSON, 1min});
  begin();
  universe.run_until([this] { return outcome.has_value(); }, 1min);
  EXPECT_EQ(
      std::ranges::count(outcome.value()->plays, false, &schedule::Played::was_withdrawn_unbegun),
      1);
}

TEST_F(Dealing, OffersNeverBeginOnCoresThatStayTaken) {
  start_several(3);
  std::list<schedule::Queue::Place> others;
  for (const auto& [name, worker] : workers)
    others.emplace_back(worker->queue, schedule::Queue::Terms{protocol::Query::PERSON, 1s});
  start("free");
  begin();
  finish();
  const std::vector<schedule::Played>& plays = outcome.value()->plays;
  EXPECT_GT(plays.size(), 1);
  EXPECT_EQ(std::ranges::count(plays, false, &schedule::Played::was_withdrawn_unbegun), 1);
  EXPECT_EQ(cpu(), 4100ms);
}

TEST_F(Dealing, CoresThatComeFreeGoOnWithOffersThatHaveWaited) {
  start_several(3);
  std::list<schedule::Queue::Place> others;
  for (const auto& [name, worker] : workers)
    others.emplace_back(worker->queue, schedule::Queue::Terms{protocol::Query::PERSON, 1s});
  start("free");
  begin();
  universe.run_for(700ms);
  asker.pause();  // So it cannot find them itself.
  others.clear();
  universe.run_for(200ms);
  EXPECT_GE(starters.size(), 3);
  asker.resume();
  EXPECT_LT(finish(), 2300ms);
}

TEST_F(Dealing, ALongSessionKeepsManyWorkersBusy) {
  window.segments = 120;
  times_played.resize(window.segments);
  start_several(30);
  query.set_urgency(protocol::Query::BATCH);
  choice.probed = listed;
  begin();
  EXPECT_LT(finish(), 4s * 1.3);
  EXPECT_THAT(times_played, Each(1));
}

TEST_F(Dealing, LostLateAndRepeatedMessagesCostOnlyTime) {
  start_several(8);
  universe.wires.loss = 0.03;
  universe.wires.repeats = universe.wires.lateness = 0.1;
  for (int round = 0; round < 200; ++round) {
    begin(universe.random().up_to(2s));
    finish();
    outcome.reset();
  }
}

// Workers freeze and starve, points fail, and the caller is paused, all at random.
TEST_F(Dealing, AnyMixOfFaultsGivesTheRightAnswerOrNone) {
  sim::SeededRandom& random = universe.random();
  start_several(8);
  meddle = [&](size_t first, size_t, PlayedSegment* played) {
    if (first > 0 && played != nullptr && random.chance(0.05)) played->set_entry_hash("another");
    return first == 0 || !random.chance(0.1);
  };
  int answered = 0;
  for (int round = 0; round < 300; ++round, outcome.reset()) {
    begin(random.up_to(2s));
    for (int faults = 0;
         !universe.run_until([this] { return outcome.has_value(); }, random.up_to(1s));) {
      asker.resume();
      const std::string name = listed[random.below(listed.size())].machine();
      if (++faults > 4) continue;
      if (random.chance(0.3)) running.at(name).pause();
      if (random.chance(0.3)) workers.at(name)->player.spare_cores = 0.02;
      if (random.chance(0.2)) asker.pause();
    }
    for (auto& [name, worker] : workers) worker->player.spare_cores = 1;
    for (auto& [name, process] : running) process.resume();
    universe.run_for(20s);
    if (!*outcome) continue;
    finish();
    ++answered;
  }
  EXPECT_GT(answered, 290);
}

// These times leave out saving and finding the mark.
TEST(Fleet, OrdinaryPressesAndABurstKeepTheirBudgets) {
  const Figures figures = run({.burst = 500});
  EXPECT_LT(quantile(figures.ordinary, 0.5), 1.2);
  EXPECT_LT(quantile(figures.in_burst, 0.99), 3);
  EXPECT_LT(quantile(figures.cpu, 0.5), 2 * 0.76 + 1);
  EXPECT_LT(figures.first_contacts, 16);
}

TEST(Fleet, ThatIsFullFinishesInOrderAndWastesLittle) {
  const Figures figures = run({.machines = 100,
                               .window = {.steps_in_a_segment = 225},
                               .presses_in_a_second = 0,
                               .burst = 150,
                               .patched = 0});
  EXPECT_LT(figures.workers_cpu, 1.25);
  EXPECT_LT(figures.in_burst.back(), 20);
}

}  // namespace
}  // namespace tickrec::plays
