#include "load/report.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "load/targets.hpp"
#include "load/time_tables.hpp"

namespace tickrec::load {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const RunFacts kFacts{
    .budget_mb = 100,
    .drivers = 3,
    .doomed = {2},
    .lead_s = 10,
    .groups = {{.heavy = false}, {.game = "brawl", .heavy = true, .compressed_mb = 30}}};

Part part(Machine machine, const Tally& tally, double taken_s = 1) {
  return {.machine = machine, .taken_s = taken_s, .complete = machine != 2, .findings = {tally}};
}

Json report_of(const std::vector<Part>& parts) {
  Json report = make_report(kFacts, parts);
  report["parts"] = parts;
  return report;
}

Json report_of_groups(const Tally& light, const Tally& heavy) {
  return report_of({{.findings = {.groups = {light, heavy}}}});
}

// So many steps, of which the last few have another value of `spread`.
Tally steps_with(const std::string& spread, int steps, int last_steps, double value) {
  Tally tally;
  for (int left = steps; left > 0; --left) tally.sample(spread, left > last_steps ? 10 : value);
  return tally;
}

// So many machine-minutes, each with one slow step more than its control.
Json report_with_worse_minutes(int minutes) {
  Tally tally{.sums = {{"control.steps", 1000}}};
  while (minutes-- > 0) tally.add(fmt::format("excess_slow_steps.m1-{}", minutes));
  return report_of({part(0, tally)});
}

std::vector<std::string> failed(const Json& report, const TickRule& tick = {}) {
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
      {"Answered", {"marks_listed_late", "unlisted_marks"}},
      {"Durable", {"lost_marks", "too_few_copies", "releases_undone", "unchecked_marks"}},
      {"No guessing", {"reruns_across_gap", "unexplained_gaps"}},
      {"Budget", {"early_share_full"}},
      {"Honest shedding",
       {"screenshots.offered", "screenshots.mismatched", "screenshots.gone",
        "screenshots.unchecked", "screenshots.due"}},
      {"Ran as written", {"presses", "rooms_died", "prefill_incomplete", "faults_missed"}},
  };
  for (const auto& [gate, counts] : forbidden) {
    for (const std::string& count : counts) {
      EXPECT_THAT(failed(report_of({part(0, {.sums = {{count, 1}}})})), ElementsAre(gate)) << count;
    }
  }
}

TEST(Gates, AnsweredAllowsOnePressInAThousandBesideThoseOfRoomsThatWereCutOff) {
  const auto failed_with = [](double unanswered, double cut_off) {
    const Tally tally{.sums = {{"presses", 2000 + cut_off},
                               {"acknowledged", 2000 + cut_off - unanswered},
                               {"unanswered", unanswered},
                               {"unanswered_while_cut_off", cut_off}}};
    return failed(report_of({part(0, tally)}));
  };
  EXPECT_THAT(failed_with(2, 0), IsEmpty());
  EXPECT_THAT(failed_with(3, 0), ElementsAre("Answered"));
  EXPECT_THAT(failed_with(502, 500), IsEmpty());
  EXPECT_THAT(failed_with(503, 500), ElementsAre("Answered"));
}

TEST(Gates, AnsweredJoinsOneMachinesPressesWithAnothersLooksAtTheLists) {
  const auto failed_with = [](const std::map<std::string, double>& first_seen_s) {
    const Part room{.findings = {.presses = {{.at_s = 3, .mark = "a", .saved_s = 4}}}};
    const Part observer{.machine = 1,
                        .findings = {.listings = {{"m9", {{5, 10, 15, 20}, first_seen_s}}}}};
    return failed(report_of({room, observer}));
  };
  EXPECT_THAT(failed_with({{"a", 15}}), IsEmpty());
  EXPECT_THAT(failed_with({{"a", 20}}), ElementsAre("Answered"));
  EXPECT_THAT(failed_with({}), ElementsAre("Answered"));
}

TEST(TimeTables, NameThePhaseThatTheSlowestPressesWaitedIn) {
  Findings findings;
  for (int press = 0; press < 100; ++press) {
    const double find_ms = press < 90 ? 10 : 4000;
    findings.presses.push_back({.kind = "ordinary",
                                .took_ms = find_ms + 500,
                                .phases_ms = {{"find", find_ms}, {"play", 500}}});
  }
  findings.presses.push_back({.kind = "at_start", .took_ms = kInfinitelySlow});
  findings.machines["quiet, seeds"] = {.sums = {{"games", 30}, {"idle", 90}}};
  for (const char* name : {"packets_per_s", "sent_mb_per_s", "connections"})
    findings.machines["quiet, seeds"].sample(name, 7);
  const std::string text = time_tables(report_of({{.findings = findings}}));
  EXPECT_THAT(text, HasSubstr("| **all: 101** | 510 | 4500 | 4500 | never |"));
  EXPECT_THAT(text, HasSubstr("| find | 10 | 10 | 4000 | 4000 | 10 |"));
  EXPECT_THAT(text, HasSubstr("| play | 500 | 500 | 500 | 500 | 0 |"));
  EXPECT_THAT(text, HasSubstr("| quiet, seeds | 25 | 0 |"));
  EXPECT_THAT(text, HasSubstr("| 75 | 7; 7 | 7.0; 7.0 | 7; 7 |"));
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

TEST(Gates, TickFailsOnOneStepInAMillionThatDoesTooMuchOrSleeps) {
  const auto failed_with = [](const std::string& spread, double us) {
    return failed(report_of({part(0, steps_with(spread, 1'000'000, 1, us))}));
  };
  EXPECT_THAT(failed_with("priced_us", 1500), IsEmpty());
  EXPECT_THAT(failed_with("priced_us", 1501), ElementsAre("Tick"));
  EXPECT_THAT(failed_with("slept_us", 500), IsEmpty());
  EXPECT_THAT(failed_with("slept_us", 501), ElementsAre("Tick"));
}

TEST(Gates, TickHoldsLightAndHeavyRoomsToTheirOwnMargins) {
  const auto two_in_1000 = [](double us) { return steps_with("added_cpu_us", 1000, 2, us); };
  EXPECT_THAT(failed(report_of_groups(two_in_1000(500), two_in_1000(1500))), IsEmpty());
  EXPECT_THAT(failed(report_of_groups(two_in_1000(501), {})), ElementsAre("Tick"));
  EXPECT_THAT(failed(report_of_groups({}, two_in_1000(1501))), ElementsAre("Tick"));
}

TEST(Gates, TickFailsOnMoreSlowStepsThanChanceGivesInAllRunsPooled) {
  EXPECT_THAT(failed(report_with_worse_minutes(10)), ElementsAre("Tick"));
  const Json report = report_with_worse_minutes(5);
  EXPECT_THAT(failed(report), IsEmpty());
  EXPECT_THAT(failed(report, {.earlier_excess = excess_slow_steps(report)}), ElementsAre("Tick"));
}

TEST(Summary, ShowsAStallThatTheTickGateExcusesBesideTheControls) {
  Tally tally = steps_with("added_cpu_us", 1000, 1, 9000);
  tally.sums = {
      {"steps", 1000}, {"steps_over_2ms", 1}, {"control.steps", 1000}, {"control.late_steps", 4}};
  const Json report = report_of_groups(tally, {});
  EXPECT_THAT(failed(report), IsEmpty());
  EXPECT_THAT(summary(report, {}), HasSubstr("1 with over 2 ms added, worst 9000 us"));
  EXPECT_THAT(summary(report, {}), HasSubstr("1000 of the control: 4 late, 0 with over 2 ms"));
}

TEST(Summary, HoldsHeavyRoomsToTargetsThatFollowFromG) {
  Tally heavy = steps_with("added_cpu_us", 1000, 0, 0);
  heavy.add("game_cpu_s", 4);
  heavy.add("timed_room_seconds", 1000.0 / 30);
  heavy.sample("f8_to_rerun_ms", 2340);
  heavy.sample("patched_rerun_ms", 2350);
  const Json report = report_of_groups({}, heavy);
  EXPECT_EQ(report["groups"][1]["g_ms"], 1200);
  const std::string text = summary(report, {});
  EXPECT_THAT(text, HasSubstr("2340 ms   2350 ms  met"));  // G + 1 s + 10 MB more at 15 ms.
  EXPECT_THAT(text, HasSubstr("2350 ms   2300 ms  MISSED"));
  EXPECT_THAT(text, testing::Not(HasSubstr("900 ms")));  // The reference room's.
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
