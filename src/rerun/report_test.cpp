#include "rerun/report.hpp"

#include <gmock/gmock.h>

#include "game/types/hand_over.hpp"
#include "rerun/batch.hpp"
#include "rerun/proof.hpp"

namespace tickrec::rerun {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

TEST(Report, ADoubtAboutTheHandOverIsARefusalWhateverWasSeen) {
  Report agrees;
  agrees.original.check = CheckResult{.exercised = 1, .failures = 1, .first_failure = Step(1)};
  agrees.patched = Side{.check = CheckResult{.exercised = 1}};
  agrees.hand_over_notes = {"armour is new"};
  EXPECT_THAT(to_text(agrees), StartsWith("No difference"));
  EXPECT_EQ(judge_fix(agrees, Step(0)).verdict, Proof::Verdict::kProved);

  agrees.hand_over_notes.push_back(fmt::format("a pointer moves, so this {}", types::kDoubt));
  Report differs = agrees;
  differs.first_difference = {Step(1), {}};
  Report crashes = agrees;
  crashes.patched->stop = {Stop::Kind::kCrashed, Step(1), "crashed"};
  for (const Report& report : {agrees, differs, crashes}) {
    Json json = to_json(report);
    json["text"] = to_text(report);
    EXPECT_EQ(json["verdict"], "refused");
    EXPECT_THAT(to_text(report), AllOf(StartsWith("Refused"), HasSubstr("a pointer moves"),
                                       HasSubstr("--from 0"), HasSubstr("the check passed")));
    EXPECT_EQ(judge_fix(report, Step(0)).verdict, Proof::Verdict::kRefused);
    Case one;
    one.judge(json);
    EXPECT_EQ(one.outcome, Case::Outcome::kError);
  }
}

}  // namespace
}  // namespace tickrec::rerun
