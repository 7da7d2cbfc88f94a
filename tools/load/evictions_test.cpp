#include "load/evictions.hpp"

#include <gmock/gmock.h>

namespace tickrec::load {
namespace {

using ::testing::ElementsAre;

StepRange steps(uint64_t first, uint64_t last) { return {Step(first), Step(last)}; }

uint64_t needed_after(std::vector<Event> events) {
  Workload workload;
  workload.events = std::move(events);
  return evictions_needed(workload);
}

TEST(Evictions, OnlyWholeLinesAboutTheSessionCount) {
  const std::string_view log =
      "level=info event=evicted session=ab first=0 last=899\n"
      "level=info event=evicted session=abcd first=900 last=999\n"
      "level=info event=damaged session=ab first=900 last=999\n"
      "level=info event=evicted session=ab first=1000 last=1289\n"
      "level=info event=evicted session=ab first=1290 last=13";
  EXPECT_THAT(evicted_in(log, "ab").ranges(), ElementsAre(steps(0, 899), steps(1000, 1289)));
}

TEST(Evictions, AStepThatOneRecorderDidNotEvictIsNotExplained) {
  std::vector<StepSet> evicted(4);
  evicted[0].add(steps(0, 1348));
  evicted[1].add(steps(0, 1289));
  evicted[3].add(steps(0, 1288));
  EXPECT_THAT(steps_in_at_least(3, evicted).ranges(), ElementsAre(steps(0, 1288)));
  EXPECT_THAT(steps_in_at_least(2, evicted).ranges(), ElementsAre(steps(0, 1289)));
}

TEST(Evictions, OnlyAHarmedDiskExcusesACopyAndNeverTheLast) {
  EXPECT_EQ(needed_after({{.kind = Kind::kPowerLoss}, {.kind = Kind::kCrash, .count = 3}}), 3U);
  EXPECT_EQ(needed_after({{.kind = Kind::kOldDisk}}), 2U);
  EXPECT_EQ(needed_after({{.kind = Kind::kCorrupt}, {.kind = Kind::kDestroy, .count = 2}}), 1U);
}

}  // namespace
}  // namespace tickrec::load
