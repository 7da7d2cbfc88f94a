#include "load/report.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "load/targets.hpp"

namespace tickrec::load {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const RunFacts kFacts{.budget_mb = 100, .drivers = 3, .doomed = {2}};

Part part(Machine machine, const Tally& tally, double taken_s = 1) {
  return {.machine = machine, .taken_s = taken_s, .complete = machine != 2, .findings = {tally}};
}

Json report_of(const std::vector<Part>& parts) {
  Json report = make_report(kFacts, parts);
  report["parts"] = parts;
  return report;
}

std::vector<std::string> failed(const Json& report, TickRule tick = {}) {
  std::vector<std::string> names;
  for (const Gate& gate : judge_gates(report, tick)) {
    if (!gate.held && gate.enforced) names.push_back(gate.name);
  }
  return names;
}

TEST(Gates, EachFailsOnWhatItForbids) {
  EXPECT_THAT(failed(report_of({})), IsEmpty());
  const std::map<std::string, std::vector<std::string>> forbidden{
      {"Exact", {"hash_mismatches", "wrong_patch_reports", "wrong_windows"}},
      {"Durable", {"lost_marks", "too_few_copies", "releases_undone", "unchecked_marks"}},
      {"No guessing", {"reruns_across_gap", "unexplained_gaps"}},
      {"Budget", {"early_share_full"}},
      {"Tick", {"steps_over_2ms"}},
      {"Honest shedding",
       {"screenshots.offered", "screenshots.mismatched", "screenshots.gone", "screenshots.due"}},
      {"Ran as written", {"presses", "rooms_died", "prefill_incomplete", "faults_missed"}},
  };
  for (const auto& [gate, counts] : forbidden) {
    for (const std::string& count : counts) {
      EXPECT_THAT(failed(report_of({part(0, {.sums = {{count, 1}}})})), ElementsAre(gate)) << count;
    }
  }
}

TEST(Gates, ADiskOverBudgetOrASlowRepairFails) {
  Tally tally{.peaks = {{"peak_disk_mb", 100.01}}};
  tally.sample("repair_ms", 60'001);
  EXPECT_THAT(failed(report_of({part(0, tally)})), ElementsAre("Durable", "Budget"));
}

TEST(Gates, RecoversFailsOnACommandThatStaysSlowOrNeverEnds) {
  const auto failed_with = [](double before_ms, double after_ms) {
    Tally tally;
    tally.sample("before.ack_ms", before_ms);
    tally.sample("recovered.ack_ms", after_ms);
    return failed(report_of({part(0, tally)}));
  };
  EXPECT_THAT(failed_with(100, 125), IsEmpty());
  EXPECT_THAT(failed_with(100, 126), ElementsAre("Recovers"));
  EXPECT_THAT(failed_with(kInfinitelySlow, kInfinitelySlow), ElementsAre("Recovers"));
}

TEST(Gates, TickAllowsTheStallsOfTheControlAndNoMore) {
  const Json report = report_of({part(0, {.sums = {{"steps_over_2ms", 3}}})});
  EXPECT_THAT(failed(report, {.control_steps_over_2ms = 3}), IsEmpty());
  EXPECT_THAT(failed(report, {.control_steps_over_2ms = 2}), ElementsAre("Tick"));
}

TEST(Gates, TickAllowsTheStallsOfTheRoomsBesideAndNoMore) {
  const auto failed_with = [](double unrecorded) {
    const Tally tally{.sums = {{"steps_over_2ms", 3}, {"control.steps_over_2ms", unrecorded}}};
    return failed(report_of({part(0, tally)}));
  };
  EXPECT_THAT(failed_with(3), IsEmpty());
  EXPECT_THAT(failed_with(2), ElementsAre("Tick"));
}

TEST(Gates, TickSaysWhatStallsInTheArithmeticPredictAndStillFails) {
  const Tally tally{.sums = {{"steps_over_2ms", 1},
                             {"arithmetic.stalls_over_2ms", 80},
                             {"arithmetic.cpu_s", 200},
                             {"arithmetic.rest_of_steps_cpu_s", 5}}};
  const Json report = report_of({part(0, tally)});
  EXPECT_THAT(failed(report), ElementsAre("Tick"));
  EXPECT_THAT(judge_gates(report, {}), testing::Contains(testing::Field(
                                           &Gate::evidence, testing::HasSubstr("predict 2.0"))));
}

TEST(Report, BytesThatTheRecordersDoNotOwnUpToAreCounted) {
  const Tally tally{.sums = {{"written_log_bytes", 10}, {"kernel_bytes_written", 50}}};
  const Json written = report_of({part(0, tally)})["bytes_written"];
  EXPECT_EQ(written["log"], 10);
  EXPECT_EQ(written["other"], 40);
}

TEST(Merge, CountsEachMachineOnceFromItsNewestPart) {
  const auto steps = [](double count) { return Tally{.sums = {{"steps", count}}}; };
  const Json keeper = report_of({part(0, steps(1)), part(2, steps(10), 5)});
  const Json other = report_of({part(1, steps(100))});
  const Json doomed = report_of({part(2, steps(20), 6)});
  EXPECT_EQ(merge_reports({keeper, other, other})["steps"], 111);
  EXPECT_EQ(merge_reports({doomed, keeper, other})["steps"], 121);
  EXPECT_THAT(failed(merge_reports({keeper, other})), IsEmpty());
  EXPECT_THAT(failed(merge_reports({keeper, doomed})), ElementsAre("Ran as written"));

  Json foreign = other;
  foreign["run"]["start_unix_s"] = 1;
  EXPECT_THROW(merge_reports({keeper, foreign}), Error);
}

}  // namespace
}  // namespace tickrec::load
