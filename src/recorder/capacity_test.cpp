// A recorder whose disk has less to give than its budget, or whose budget is lowered.
#include "recorder/store/scrubber.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

// Its files grow to 32 MB, so each has some of the marks.
struct LargeBudget : ::testing::Test, World {
  // A quarter of it is marked.
  void record(uint64_t bytes) {
    for (uint64_t sent = 0; sent < bytes; sent += 400'000) {
      flood(machine, 300'000);
      held.push_back(held_on(machine, 100'000));
    }
  }
  void expect_it_goes_on() {
    universe.run_for(30s);
    EXPECT_EQ(machine.usage().trouble(), "");
    held.push_back(held_on(machine, 100'000));
    flood(machine, 20 * kMB);
    machine.lose_power();
    for (const Keep& request : held) EXPECT_TRUE(has(machine, request));
    EXPECT_EQ(machine.counter("lost_objects"), 0U);
  }

  Machine& machine = add_machine(10'000 * kMB);
  std::vector<Keep> held;
};

TEST_F(LargeBudget, OnASmallDiskTheShareIsOfTheDiskAndRefusesWhenFull) {
  machine.storage.capacity_bytes = 20 * kMB;
  universe.run_for(1s);
  EXPECT_NEAR(machine.usage().share_bytes(), 10 * kMB, 100'000);
  Keep::Reply::Answer answer = Keep::Reply::HELD;
  while (answer == Keep::Reply::HELD) answer = keep(machine, new_keep(kMB));
  EXPECT_EQ(answer, Keep::Reply::SHARE_FULL);
  EXPECT_NEAR(machine.usage().held_bytes(), 9 * kMB, kMB);
  flood(machine, 20 * kMB);
}

TEST_F(LargeBudget, OnASmallDiskHistoryIsEvictedAroundTheMarks) {
  machine.storage.capacity_bytes = 20 * kMB;
  universe.run_for(1s);
  record(30 * kMB);
  expect_it_goes_on();
}

TEST_F(LargeBudget, ADiskThatSomethingElseFillsIsCompactedWithNoRoomToSpare) {
  record(20 * kMB);
  universe.run_for(2s);
  machine.storage.capacity_bytes = machine.storage.used_bytes();
  expect_it_goes_on();
}

TEST_F(LargeBudget, ADiskThatShowsNoRoomForWhatIsFreedIsCompactedAllTheSame) {
  record(20 * kMB);
  universe.run_for(2s);
  machine.storage.capacity_bytes = machine.storage.used_bytes();
  machine.storage.claimed_free_bytes = 0;
  EXPECT_TRUE(eventually([&] { return machine.storage.used_bytes() < 10 * kMB; }));
}

TEST_F(LargeBudget, AQuotaIsFoundByTheWriteThatItRefuses) {
  record(20 * kMB);
  machine.storage.capacity_bytes = machine.storage.used_bytes();
  machine.storage.claimed_free_bytes = machine.options.budget_bytes;
  const Keep request = new_keep(100'000);
  EXPECT_TRUE(eventually([&] {
    auto reply = client.run(os::attempt(object_sender.deliver(machine.address(), request)));
    return reply && reply->answer() == Keep::Reply::HELD;
  }));
}

TEST_F(LargeBudget, ADiskWithNoInodeLeftSaysSo) {
  machine.storage.most_files = machine.storage.names.size();
  const Keep request = new_keep(100'000);
  for (int tries = 0; tries < 3; ++tries, universe.run_for(1s))
    client.run(os::attempt(object_sender.deliver(machine.address(), request)));
  EXPECT_NE(machine.usage().trouble(), "");
}

struct LoweredBudget : LargeBudget, ::testing::WithParamInterface<uint64_t> {};

TEST_P(LoweredBudget, ShrinksFilesThatAreLargerThanItsRoomAndThenStaysWithinIt) {
  record(20 * kMB);
  const uint64_t budget_bytes = machine.usage().used_bytes() / 100 * GetParam();
  machine.options.budget_bytes = budget_bytes;
  machine.restart();
  ASSERT_TRUE(eventually([&] { return machine.usage().used_bytes() <= budget_bytes; }));
  machine.storage.peak_bytes = 0;
  expect_it_goes_on();
  EXPECT_LE(machine.storage.peak_bytes, budget_bytes);
}
INSTANTIATE_TEST_SUITE_P(PercentOfWhatIsUsed, LoweredBudget, ::testing::Values(60, 90, 99, 101));

TEST_F(LargeBudget, PowerLossWhileAFileIsCutBackLosesNoMark) {
  record(20 * kMB);
  universe.run_for(2s);
  machine.storage.capacity_bytes = machine.storage.used_bytes();
  for (int round = 0; round < 40; ++round) {
    universe.run_for(round * 1ms);
    machine.lose_power();
  }
  expect_it_goes_on();
}

struct PagedLargeBudget : LargeBudget {
  PagedLargeBudget() {
    machine.options.paging = {.idle_bytes = 0, .least_stay = 200ms};
    machine.restart();
    record(20 * kMB);
    universe.run_for(3s);
    EXPECT_GT(machine.counter("paged_out_sessions"), 300);
  }
};

TEST_F(PagedLargeBudget, ADiskThatSomethingElseFillsIsCompactedWithNoRoomToSpare) {
  machine.storage.capacity_bytes = machine.storage.used_bytes();
  expect_it_goes_on();
}

TEST_F(PagedLargeBudget, PowerLossWhileAFileIsCutBackLosesNoMark) {
  machine.storage.capacity_bytes = machine.storage.used_bytes();
  for (int round = 0; round < 60; ++round) {
    universe.run_for(round * 2ms);
    machine.lose_power();
  }
  expect_it_goes_on();
}

TEST_F(PagedLargeBudget, ALoweredBudgetIsReachedAndKept) {
  machine.options.budget_bytes = machine.usage().used_bytes() / 100 * 60;
  machine.restart();
  ASSERT_TRUE(
      eventually([&] { return machine.usage().used_bytes() <= machine.options.budget_bytes; }));
  machine.storage.peak_bytes = 0;
  expect_it_goes_on();
  EXPECT_LE(machine.storage.peak_bytes, machine.options.budget_bytes);
}

TEST(Scrub, LeavesMostOfAnyDisksTimeToMarks) {
  EXPECT_GE(calm_scrub_time_per_byte(4'000'000 * kMB) * 50 * kMB, 1s);
}

TEST(Scrub, ReadsALargeDiskWithinSixHours) {
  constexpr int64_t kLiveBytes = 500'000 * kMB;
  EXPECT_LE(calm_scrub_time_per_byte(kLiveBytes) * kLiveBytes, 6h);
  EXPECT_EQ(calm_scrub_time_per_byte(0), calm_scrub_time_per_byte(1000 * kMB));
}

// Copies are promised back within a minute, and rot is found only by reading.
TEST(Scrub, DISABLED_ReadsALargeDiskWithinAMinute) {
  constexpr int64_t kLiveBytes = 500'000 * kMB;
  EXPECT_LE(calm_scrub_time_per_byte(kLiveBytes) * kLiveBytes, 1min);
}

}  // namespace
}  // namespace tickrec::recorder::testing
