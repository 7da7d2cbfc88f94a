#include "ledger/keepers.hpp"

#include <gtest/gtest.h>

namespace tickrec::ledger {
namespace {

using Standing = Candidate::Standing;

// A letter for each candidate: "K" is seated, "n" new, and "s" seated but silent. "D" and "d" are
// seated and new, and have other duties. It gives the letters of those that are chosen.
std::string chosen_of(std::string_view standings, std::string_view zones = "") {
  std::vector<Candidate> candidates(standings.size());
  for (size_t i = 0; i < standings.size(); ++i) {
    candidates[i].recorder.set_id(std::string(1, static_cast<char>(i)));
    candidates[i].recorder.set_machine(std::to_string(i));
    if (!zones.empty()) candidates[i].recorder.set_zone(std::string(1, zones[i]));
    const size_t kind = std::string_view("KnsDd").find(standings[i]);
    candidates[i].standing = static_cast<Standing>(kind % 3);
    candidates[i].has_other_duties = kind >= 3;
  }
  std::string letters;
  for (const protocol::RecorderInfo& seat : choose_keepers(candidates))
    letters += standings[seat.id()[0]];
  return letters;
}

TEST(Lineages, OneThatIsInUseSupersedesAnOlderOneThatIsNot) {
  Keepers used;
  used.set_established(true);
  used.mutable_lineage()->set_origin(1);
  Keepers older = used;
  older.mutable_lineage()->set_origin(2);
  older.set_age_ms(10'000);
  EXPECT_TRUE(is_newer(older, used));
  used.set_in_use(true);
  EXPECT_TRUE(is_newer(used, older));
}

TEST(Quorums, AnyTwoShareThreeKeepersOrAllThatThereAre) {
  for (size_t keepers = 1; keepers <= kMostKeepers; ++keepers) {
    EXPECT_GE(2 * quorum_of(keepers) - keepers, std::min<size_t>(keepers, 3));
    EXPECT_LE(quorum_of(keepers), keepers);
  }
}

TEST(ChoosingKeepers, TakesAnOddNumberUpToNineAndChangesNoneNeedlessly) {
  EXPECT_EQ(chosen_of("nK"), "nK");
  EXPECT_EQ(chosen_of("nKKK"), "KKK");
  EXPECT_EQ(chosen_of("nnKKK"), "nnKKK");
  EXPECT_EQ(chosen_of("nnnKKKKKKKKK"), "KKKKKKKKK");
}

TEST(ChoosingKeepers, ASilentOneStaysOnlyToMakeUpFive) {
  EXPECT_EQ(chosen_of("sKKKKn"), "KKKKn");
  EXPECT_EQ(chosen_of("sKKKK"), "sKKKK");
  EXPECT_EQ(chosen_of("ssKKKKK"), "KKKKK");
}

TEST(ChoosingKeepers, ThoseWithOtherDutiesMakeWayOnlyIfThereIsAmpleChoice) {
  EXPECT_EQ(chosen_of("dDDKKKKKKKnnnnnn"), "KKKKKKKnn");
  EXPECT_EQ(chosen_of("DDKKKKKKKnn"), "DDKKKKKKK");
  EXPECT_EQ(chosen_of("dKKKKKKKKKnnnn", "baaaaaaaaaaaaa"), "dKKKKKKKK");
}

TEST(ChoosingKeepers, ANewZoneGetsItsPartOfTheSeats) {
  EXPECT_EQ(chosen_of("KKKKKKKKKnnnn", "aaaaabbbbcccc"), "KKKKKKnnn");
}

}  // namespace
}  // namespace tickrec::ledger
