#include "rerun/trial/input_variations.hpp"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "tickrec/game.h"

namespace tickrec::rerun {
namespace {

constexpr uint64_t kFirst = 500;
constexpr uint64_t kSteps = 400;

// Client 1 plays throughout, 2 leaves, 3 takes its place, and 4 gives a single input.
std::deque<StepRecord> recording() {
  std::deque<StepRecord> records;
  std::map<uint32_t, uint32_t> sequences;
  for (uint64_t index = 0; index <= kSteps; ++index) {
    Bytes& packed = records.emplace_back(StepRecord{Step(kFirst + index)}).actions;
    const auto add = [&](uint16_t kind, uint32_t client) {
      append_action(packed,
                    {kind, client, sequences[client]++, fmt::format("{}:{}", client, index)});
    };
    if (index == 200) add(TICKREC_ACTION_LEAVE, 2), add(TICKREC_ACTION_JOIN, 3);
    if (index == 210) add(TICKREC_ACTION_ADMIN, 0), add(TICKREC_ACTION_INPUT, 4);
    add(TICKREC_ACTION_INPUT, 1);
    add(TICKREC_ACTION_INPUT, index < 200 ? 2 : 3);
  }
  return records;
}

TEST(Nudges, AreWhatTheSameClientsCouldHaveSent) {
  const std::deque<StepRecord> recorded = recording();
  for (uint64_t number = 0; number < 100; ++number) {
    const std::deque<StepRecord> nudged = nudge(recorded, 2 * kSteps, number);
    ASSERT_EQ(nudged.back().step, Step(kFirst + 2 * kSteps));
    std::vector<uint16_t> events;
    std::map<uint32_t, uint32_t> sequences, inputs;
    for (size_t index = 1; index < nudged.size(); ++index) {
      for (const Action& action : unpack_actions(nudged[index].actions)) {
        EXPECT_TRUE(action.data.starts_with(fmt::format("{}:", action.client)));
        const auto [before, is_first] = sequences.try_emplace(action.client, action.sequence);
        EXPECT_TRUE(is_first || action.sequence == ++before->second);
        if (action.kind != TICKREC_ACTION_INPUT) {
          events.push_back(action.kind);
          continue;
        }
        ++inputs[action.client];
        EXPECT_NE(action.client, events.empty() ? 3 : 2);
      }
    }
    EXPECT_EQ(events, (std::vector<uint16_t>{TICKREC_ACTION_LEAVE, TICKREC_ACTION_JOIN,
                                             TICKREC_ACTION_ADMIN}));
    EXPECT_EQ(inputs[1], 2 * kSteps);
    EXPECT_EQ(inputs[4], 2);
  }
}

TEST(Nudges, BringBackInEachLapTheClientsWhoseJoinsAreKnown) {
  constexpr uint64_t kLaps = 5;
  Joins earlier;
  append_action(earlier[2], {TICKREC_ACTION_JOIN, 2, 0, "2:before"});
  for (const Joins& joins : {earlier, Joins()}) {
    std::set<uint32_t> present{1, 2, 4};
    std::map<uint32_t, uint32_t> sequences;
    std::map<uint16_t, uint64_t> counts;
    const auto laps = nudge_in_laps(recording(), joins, kLaps * (kSteps + 90), 7);
    for (size_t index = 1; index < laps.size(); ++index) {
      for (const Action& action : unpack_actions(laps[index].actions)) {
        ++counts[action.kind];
        if (action.client == 0) continue;
        EXPECT_TRUE(action.data.starts_with(fmt::format("{}:", action.client)));
        const auto [before, is_first] = sequences.try_emplace(action.client, action.sequence);
        EXPECT_TRUE(is_first || action.sequence == ++before->second);
        EXPECT_EQ(present.insert(action.client).second, action.kind == TICKREC_ACTION_JOIN);
        if (action.kind == TICKREC_ACTION_LEAVE) present.erase(action.client);
      }
    }
    EXPECT_EQ(counts[TICKREC_ACTION_ADMIN], kLaps);
    EXPECT_EQ(counts[TICKREC_ACTION_LEAVE], joins.empty() ? 1 : kLaps);
  }
}

TEST(Nudges, DifferFromEachOtherAndNotFromRunToRun) {
  const std::deque<StepRecord> recorded = recording();
  std::set<Bytes> plays;
  for (uint64_t number = 0; number < 48; ++number) {
    const std::deque<StepRecord> nudged = nudge(recorded, kSteps, number);
    EXPECT_EQ(nudged, nudge(recorded, kSteps, number));
    Bytes all;
    for (const StepRecord& record : nudged) all += record.actions + '\n';
    plays.insert(all);
  }
  EXPECT_EQ(plays.size(), 48);
}

TEST(Pauses, OnlyPutStepsWithNoActionAmongTheOthers) {
  const std::deque<StepRecord> recorded = recording();
  for (uint64_t number = 0; number < 24; ++number) {
    const std::deque<StepRecord> paused = with_pauses(recorded, number);
    ASSERT_EQ(paused.back().step, recorded.back().step);
    size_t played = 0;
    for (const StepRecord& record : paused) {
      if (record.actions.empty()) continue;
      EXPECT_EQ(record.actions, recorded[played++].actions);
    }
    EXPECT_LT(played, recorded.size());
    EXPECT_GT(played, recorded.size() / 2);
  }
}

}  // namespace
}  // namespace tickrec::rerun
