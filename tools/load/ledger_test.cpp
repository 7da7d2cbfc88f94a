#include "load/ledger.hpp"

#include <gtest/gtest.h>

namespace tickrec::load {
namespace {

StepRange steps(uint64_t first, uint64_t last) { return {Step(first), Step(last)}; }

// Steps 0 to 5, whose hashes are 1 to 6.
Session session() { return {.hashes = {1, 2, 3, 4, 5, 6}}; }

Finished rerun(Json changes = Json::object(), int status = 0) {
  Json said{
      {"verdict", "identical"}, {"first_step", 1}, {"hashes", {"2", "3", "4"}}, {"full_hash", "4"}};
  said.update(changes);
  return {status, "a warning\n" + said.dump() + "\n"};
}

std::string count_of(const std::optional<Breach>& breach) {
  return breach ? breach->count : "none";
}

TEST(Ledger, ARerunIsJudgedByItsHashesAndNotByItsVerdict) {
  const Window live = session().window(1, 3);
  EXPECT_FALSE(judge_rerun(rerun(), live, true));
  for (const Json& wrong :
       {Json{{"hashes", {"2", "9", "4"}}}, Json{{"hashes", {"2", "3"}}}, Json{{"hashes", nullptr}},
        Json{{"first_step", 2}}, Json{{"full_hash", "9"}}, Json{{"verdict", "diverged"}}}) {
    EXPECT_EQ(count_of(judge_rerun(rerun(wrong), live, true)), "hash_mismatches") << wrong;
  }
  EXPECT_TRUE(judge_rerun({0, "no JSON"}, live, false));
}

TEST(Ledger, StepsThatAKilledRoomNeverToldOfAreNotCompared) {
  EXPECT_EQ(session().window(4, 9).hashes, (std::vector<uint64_t>{5, 6}));
}

TEST(Ledger, APatchReportMustNameTheExactStep) {
  const Finished differs = rerun({{"verdict", "differs"}, {"first_difference", {{"step", 2}}}}, 1);
  EXPECT_FALSE(judge_patched(differs, 2));
  EXPECT_FALSE(judge_patched(rerun(), std::nullopt));
  EXPECT_EQ(count_of(judge_patched(differs, 3)), "wrong_patch_reports");
  EXPECT_TRUE(judge_patched(differs, std::nullopt));
  EXPECT_TRUE(judge_patched(rerun(), 2));
  EXPECT_TRUE(judge_patched({3, "refused"}, std::nullopt));
}

TEST(Ledger, AShortWindowIsShortenedWhateverTheAnswerSays) {
  EXPECT_FALSE(judge_answer(session(), steps(1, 4), steps(1, 4), false).shortened);
  EXPECT_FALSE(judge_answer(session(), steps(1, 4), steps(2, 4), true).breach);
  for (const StepRange saved : {steps(2, 4), steps(1, 3)}) {
    const AnswerVerdict silent = judge_answer(session(), steps(1, 4), saved, false);
    EXPECT_TRUE(silent.shortened);
    EXPECT_EQ(count_of(silent.breach), "wrong_windows");
  }
}

TEST(Ledger, NoPromiseMayIncludeALostOrUnhashedStep) {
  Session damaged = session();
  damaged.lost_steps = {2};
  damaged.hashes[5] = kUnhashed;
  EXPECT_EQ(count_of(judge_answer(damaged, steps(1, 4), steps(1, 4), false).breach),
            "reruns_across_gap");
  EXPECT_EQ(count_of(judge_answer(damaged, steps(3, 5), steps(3, 5), false).breach),
            "wrong_windows");
  EXPECT_FALSE(judge_answer(damaged, steps(1, 4), steps(3, 4), true).breach);
}

TEST(Ledger, AScreenshotMustBeTheImageOfferedForThatStep) {
  const Session offered{.screenshots = {{1, 30, "aa"}, {1, 60, "bb"}}};
  const std::vector<Screenshot> swapped{{1, 30, "bb"}};
  EXPECT_TRUE(mismatched_screenshots(offered, offered.screenshots).empty());
  EXPECT_EQ(mismatched_screenshots(offered, swapped), swapped);
}

}  // namespace
}  // namespace tickrec::load
