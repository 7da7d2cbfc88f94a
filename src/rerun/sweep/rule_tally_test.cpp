#include "rerun/sweep/rule_tally.hpp"

#include <gtest/gtest.h>

#include "format/records.hpp"

namespace tickrec::rerun {
namespace {

constexpr uint64_t kMostFollowed = RuleTally::kMostFollowed;

struct RuleTallyTest : ::testing::Test {
  RuleTallyTest() { rule.set_most_sessions(20'000); }

  static Bytes id_of(uint64_t number) { return fmt::format("{:<16}", number); }

  // An ended session of 1970, with `count` steps from `first`.
  void keep(uint64_t number, uint64_t count, uint64_t first = 0) {
    protocol::SessionSummary& summary = cluster.sessions[id_of(number)];
    summary.mutable_session()->set_id(id_of(number));
    summary.mutable_session()->set_steps_per_second(30);
    summary.clear_kept();
    *summary.add_kept() = format::to_steps({Step(first), Step(first + count - 1)});
  }

  void play_round(std::optional<Cause> failure = {}) {
    tally.look_at(cluster);
    std::vector<SweptRoom> rooms;
    const RuleTally::Plan plan = tally.plan(SIZE_MAX);
    for (const protocol::SessionSummary& part : plan.sessions) {
      SweptRoom& room = rooms.emplace_back();
      room.session = part.session();
      const StepRange steps = format::to_range(part.kept(0));
      failure ? room.uncovered.push_back({steps, "it failed", *failure}) : room.covered.add(steps);
    }
    tally.add(rooms);
  }

  RuleTally::Progress::Counts steps() const { return RuleTally::steps_of(progress); }

  protocol::Rule rule;
  RuleTally::Progress progress;
  RuleTally tally{"rule", rule, progress};
  RuleTally::Listing cluster;
};

TEST_F(RuleTallyTest, CoversEachStepThatWasNotThereAtFirstWhateverItsDate) {
  keep(1, 100);
  keep(2, 100);
  tally.pass_over(cluster);
  keep(2, 130);
  keep(3, 7);
  play_round();
  play_round();
  EXPECT_EQ(steps().covered(), 37U);
  EXPECT_EQ(steps().waiting() + steps().not_kept() + steps().uncovered(), 0U);
}

TEST_F(RuleTallyTest, LeadsTheCheckInOverStepsThatWereThereAtFirst) {
  keep(1, 100);
  tally.pass_over(cluster);
  keep(1, 130);
  tally.look_at(cluster);
  const CheckState check = tally.plan(SIZE_MAX).earlier.at(id_of(1));
  EXPECT_EQ(check.began, Step(0));
  EXPECT_EQ(check.next, Step(100));
}

TEST_F(RuleTallyTest, NamesStepsThatWentBeforeTheirTurnAndCoversThemIfTheyReturn) {
  keep(1, 100);
  tally.look_at(cluster);
  tally.look_at({.is_whole = false});
  EXPECT_EQ(steps().waiting(), 100U);
  tally.look_at({});
  EXPECT_EQ(steps().not_kept(), 100U);
  EXPECT_EQ(RuleTally::not_kept_of(progress).at(0).session(), id_of(1));

  keep(1, 20, 50);
  play_round();
  EXPECT_EQ(steps().covered(), 20U);
  EXPECT_EQ(steps().not_kept(), 80U);
}

TEST_F(RuleTallyTest, DoesNotCoverAClosedSessionAgainUnlessItGrows) {
  for (uint64_t number = 0; number < kMostFollowed; ++number) keep(number, 10);
  play_round();
  keep(kMostFollowed, 10);
  play_round();
  play_round();
  EXPECT_EQ(ClosedSessions(progress.closed()).next_step_of(id_of(0)), Step(10));
  keep(0, 13);
  play_round();
  EXPECT_EQ(steps().covered(), 10 * kMostFollowed + 13);
  EXPECT_EQ(progress.sessions_size(), RuleTally::kMostFollowed);
}

TEST_F(RuleTallyTest, NamesTheSessionsThatItHasNoRoomToFollow) {
  for (uint64_t number = 0; number < kMostFollowed + 3; ++number) keep(number, 10);
  play_round();
  play_round();
  EXPECT_EQ(steps().covered(), 10 * kMostFollowed);
  EXPECT_EQ(steps().uncovered(), 30U);
  EXPECT_EQ(progress.newest_uncovered_size(), 3);
}

TEST_F(RuleTallyTest, ForgetsEvictedSessionsButNotThoseOfSilentRecorders) {
  for (uint64_t number = 0; number < 5000; ++number) keep(number, 10);
  tally.pass_over(cluster);
  tally.look_at({.is_whole = false});
  play_round();
  cluster.sessions.clear();
  keep(7, 10);
  play_round();
  play_round();
  EXPECT_EQ(progress.closed().prefixes_size(), 1);
  EXPECT_EQ(steps().covered(), 0U);
}

TEST_F(RuleTallyTest, TriesStepsAgainBeforeItGivesThemUp) {
  for (const auto& [cause, rounds] : {std::pair(Cause::kSystem, RuleTally::kMostFailedRounds),
                                      std::pair(Cause::kRefused, RuleTally::kMostRefusedRounds)}) {
    progress.Clear();
    keep(1, 10);
    for (unsigned round = 0; round < rounds; ++round) play_round(cause);
    EXPECT_EQ(steps().waiting(), 10U);
    play_round(cause);
    EXPECT_EQ(steps().uncovered(), 10U);
    EXPECT_EQ(progress.newest_uncovered_size(), 1);
  }
}

TEST_F(RuleTallyTest, GivesAnIncidentOneMarkIdOnEveryGatewayAndAnotherInAnotherRule) {
  rule.set_most_marks(1);
  keep(1, 10);
  SweptRoom room{.session = cluster.sessions.at(id_of(1)).session()};
  room.incidents.Add();
  const auto mark_by = [&](const Bytes& id) {
    RuleTally::Progress own_progress;
    RuleTally own(id, rule, own_progress);
    own.look_at(cluster);
    own.add({room});
    return own_progress.to_mark().at(0).mark();
  };
  EXPECT_EQ(mark_by("one"), mark_by("one"));
  EXPECT_NE(mark_by("one"), mark_by("other"));
}

}  // namespace
}  // namespace tickrec::rerun
