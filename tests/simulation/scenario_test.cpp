#include "simulation/scenario.hpp"

#include <gmock/gmock.h>

#include "base/log.hpp"

namespace tickrec::simulation {
namespace {

using testing::IsEmpty;

struct Simulation : testing::Test {
  Simulation() { log::set_level(log::Level::kOff); }
};

TEST_F(Simulation, TheFirstSeedsKeepEveryRuleAndReachTheRareCases) {
  std::map<std::string, uint64_t> reached;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    const Verdict verdict = run_small_studio(seed);
    EXPECT_THAT(verdict.violations, IsEmpty()) << "see: tickrec-simulate --trace " << seed;
    for (const auto& [situation, times] : verdict.reached) reached[situation] += times;
  }
  for (const char* situation :
       {"saved", "re-run", "released", "evicted", "refused: share_full", "shortened: gap",
        "shortened: unhashed", "a hold was repaired", "a spare copy was dropped",
        "a hold was withdrawn", "a damaged copy was mended", "widened", "history was marked",
        "history was marked in part", "history was restored", "re-run without a gateway",
        "a re-run went on without the ledger"}) {
    EXPECT_GT(reached[situation], 0) << situation;
  }
}

TEST_F(Simulation, MarksThatEvictionOvertakesAreWholeOrSayWhatIsGone) {
  uint64_t overtaken = 0;
  uint64_t repairs_overtaken = 0;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    Verdict verdict = run_eviction_races(seed);
    EXPECT_THAT(verdict.violations, IsEmpty()) << "see: tickrec-simulate --races --trace " << seed;
    overtaken += verdict.reached["a mark met an eviction"];
    repairs_overtaken += verdict.reached["a repair met an eviction"];
  }
  EXPECT_GT(overtaken, 0);
  EXPECT_GT(repairs_overtaken, 0);
}

TEST_F(Simulation, TombstonesThatAreOnDisksAloneKeepEveryRule) {
  uint64_t archived = 0;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    Verdict verdict = run_old_tombstones(seed);
    EXPECT_THAT(verdict.violations, IsEmpty()) << "see: tickrec-simulate --old --trace " << seed;
    archived += verdict.reached["tombstones were archived"];
  }
  EXPECT_GT(archived, 0);
}

TEST_F(Simulation, ChangesAreLinearizableAndReachTheRareCases) {
  std::map<std::string, uint64_t> reached;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    const Verdict verdict = run_changes(seed);
    EXPECT_THAT(verdict.violations, IsEmpty())
        << "see: tickrec-simulate --changes --trace " << seed;
    for (const auto& [situation, times] : verdict.reached) reached[situation] += times;
  }
  for (const char* situation :
       {"edited", "an edit was refused", "a repeat was answered", "released by status",
        "released by age", "a read said that it may be old", "a mark was restored for the audit",
        "a mark's time in the bin ended", "a recorder was safe to stop",
        "a vote was found on its disk", "a dead keeper was replaced",
        "a mark was saved with no quorum", "the cluster moved", "the ledger was rebuilt",
        "a mark was listed as lost", "a drill was held", "edits outlived every keeper",
        "a forgotten purge held"}) {
    EXPECT_GT(reached[situation], 0) << situation;
  }
}

TEST_F(Simulation, FullBinsGiveWayToLiveMarksAndKeepALastCopy) {
  uint64_t thinned = 0;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    Verdict verdict = run_full_bins(seed);
    EXPECT_THAT(verdict.violations, IsEmpty()) << "see: tickrec-simulate --bins --trace " << seed;
    thinned += verdict.reached["a released mark gave up a copy"];
  }
  EXPECT_GT(thinned, 0);
}

TEST_F(Simulation, RoomsThatSendRecipesKeepEveryRule) {
  std::set<std::string> unreached{
      "keys were made for a press",  "keys were made in idle time", "a recipe worked",
      "a recipe made another world", "a recipe was repaired",       "a base was made for a reader"};
  // The rarest comes in a quarter of the seeds, so the first eight may well lack it.
  for (uint64_t seed = 0; seed < 8 || (seed < 40 && !unreached.empty()); ++seed) {
    const Verdict verdict = run_young_rooms(seed);
    EXPECT_THAT(verdict.violations, IsEmpty()) << "see: tickrec-simulate --young --trace " << seed;
    for (const auto& [situation, times] : verdict.reached) {
      if (times > 0) unreached.erase(situation);
    }
  }
  EXPECT_THAT(unreached, IsEmpty());
}

TEST_F(Simulation, NoRuleDependsOnASavedIndex) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    EXPECT_THAT(run_spoiled_indexes(seed).violations, IsEmpty())
        << "see: tickrec-simulate --index --trace " << seed;
  }
}

TEST_F(Simulation, NoRuleDependsOnATimer) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    EXPECT_THAT(run_varied_timers(seed).violations, IsEmpty())
        << "see: tickrec-simulate --timers --trace " << seed;
  }
}

TEST_F(Simulation, NoRuleDependsOnADelegate) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    Verdict verdict = run_with_delegates(seed);
    EXPECT_THAT(verdict.violations, IsEmpty())
        << "see: tickrec-simulate --delegates --trace " << seed;
    EXPECT_GT(verdict.reached["reports were bundled"], 0);
  }
}

TEST_F(Simulation, MarksInColdStoresKeepEveryRule) {
  std::set<std::string> unreached{"a hot copy went", "a mark left every disk", "a store was harmed",
                                  "a pack was mended"};
  for (uint64_t seed = 0; seed < 5 || (seed < 30 && !unreached.empty()); ++seed) {
    const Verdict verdict = run_cold_stores(seed);
    EXPECT_THAT(verdict.violations, IsEmpty()) << "see: tickrec-simulate --cold --trace " << seed;
    for (const auto& [situation, times] : verdict.reached) {
      if (times > 0) unreached.erase(situation);
    }
  }
  EXPECT_THAT(unreached, IsEmpty());
}

TEST_F(Simulation, SessionsThatArePagedOutKeepEveryRule) {
  std::map<std::string, uint64_t> reached;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    const Verdict verdict = run_paging(seed);
    EXPECT_THAT(verdict.violations, IsEmpty()) << "see: tickrec-simulate --paging --trace " << seed;
    for (const auto& [situation, times] : verdict.reached) reached[situation] += times;
  }
  for (const char* situation : {"paged out", "paged in", "evicted", "released", "widened",
                                "a hold was repaired", "a spare copy was dropped"})
    EXPECT_GT(reached[situation], 0) << situation;
}

TEST_F(Simulation, ASeedRepeatsExactly) {
  const uint64_t fingerprint = run_small_studio(7).fingerprint;
  EXPECT_EQ(fingerprint, run_small_studio(7).fingerprint);
  EXPECT_NE(fingerprint, run_small_studio(8).fingerprint);
}

TEST_F(Simulation, AThousandRecordersKeepEveryRule) {
  const Verdict verdict = run_large_studio(1);
  EXPECT_THAT(verdict.violations, IsEmpty());
  EXPECT_GT(verdict.reached.at("re-run"), 0);
}

}  // namespace
}  // namespace tickrec::simulation
