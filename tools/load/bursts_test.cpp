#include "load/bursts.hpp"

#include <gmock/gmock.h>

namespace tickrec::load {
namespace {

std::vector<std::string> ids_hit_by(Kind kind, uint64_t count) {
  const std::vector<HeldMark> held{{.id = "third", .judge = 1, .acknowledged_s = 30},
                                   {.id = "first", .judge = 2, .acknowledged_s = 10},
                                   {.id = "prefilled", .acknowledged_s = 99, .prefill = true},
                                   {.id = "second", .judge = 1, .acknowledged_s = 20}};
  std::vector<std::string> ids;
  for (const HeldMark& mark : marks_hit_by({.kind = kind, .count = count}, held))
    ids.push_back(mark.id);
  return ids;
}

TEST(Bursts, ReRunTheOldestMarksOfAllJudges) {
  EXPECT_THAT(ids_hit_by(Kind::kRerunBurst, 3),
              testing::ElementsAre("prefilled", "first", "second"));
}

TEST(Bursts, ReleaseTheNewestAndNeverAPrefilledOne) {
  EXPECT_THAT(ids_hit_by(Kind::kReleaseBurst, 2), testing::ElementsAre("third", "second"));
  EXPECT_THAT(ids_hit_by(Kind::kReleaseBurst, 9), testing::ElementsAre("third", "second", "first"));
}

}  // namespace
}  // namespace tickrec::load
