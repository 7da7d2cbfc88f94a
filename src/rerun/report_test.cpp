#include "rerun/report.hpp"

#include <gmock/gmock.h>

#include "rerun/batch.hpp"
#include "schema/hand_over.hpp"

namespace tickrec::rerun {
namespace {

using testing::StartsWith;

TEST(Report, ADoubtAboutTheHandOverLeadsTheVerdictEvenInABatch) {
  Report report;
  report.patched = Side{.check = CheckResult{.exercised = 1}};
  report.hand_over_notes = {"armour is new"};
  EXPECT_THAT(to_text(report), StartsWith("No difference"));

  report.hand_over_notes.push_back(fmt::format("a pointer moves, so this {}", schema::kDoubt));
  nlohmann::ordered_json json = to_json(report);
  json["text"] = to_text(report);
  EXPECT_EQ(json["trusted"], false);
  EXPECT_THAT(to_text(report), StartsWith("In doubt. No difference"));
  Case one;
  one.judge(json);
  EXPECT_THAT(one.summary, StartsWith("In doubt. The check"));
}

}  // namespace
}  // namespace tickrec::rerun
