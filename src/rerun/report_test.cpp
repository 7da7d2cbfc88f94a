#include "rerun/report.hpp"

#include <gmock/gmock.h>

#include "rerun/checks/batch.hpp"
#include "rerun/patch/proof.hpp"

namespace tickrec::rerun {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

TEST(Report, ADoubtAboutTheHandOverIsInconclusiveWhateverWasSeen) {
  Report agrees;
  agrees.original.check = CheckResult{.exercised = 1, .failures = 1, .first_failure = Step(1)};
  agrees.patched = Side{.check = CheckResult{.exercised = 1}};
  agrees.hand_over_notes = {"armour is new"};
  EXPECT_THAT(to_text(agrees), StartsWith("No difference"));
  EXPECT_EQ(judge_fix(agrees, Step(0)).verdict, Verdict::kProved);

  agrees.doubt = {"a pointer moves.", "Use --from 0."};
  Report differs = agrees;
  differs.first_difference = {Step(1), {}};
  Report crashes = agrees;
  crashes.patched->stop = {Stop::Kind::kCrashed, Step(1), "crashed"};
  for (const Report& report : {agrees, differs, crashes}) {
    Json json = to_json(report);
    json["text"] = to_text(report);
    EXPECT_EQ(json["verdict"], "inconclusive");
    EXPECT_THAT(to_text(report), AllOf(StartsWith("Inconclusive"), HasSubstr("a pointer moves"),
                                       HasSubstr("--from 0"), HasSubstr("the check passed")));
    EXPECT_EQ(judge_fix(report, Step(0)).verdict, Verdict::kInconclusive);
    Case one;
    one.judge(json);
    EXPECT_EQ(one.outcome, Case::Outcome::kError);
  }
}

}  // namespace
}  // namespace tickrec::rerun
