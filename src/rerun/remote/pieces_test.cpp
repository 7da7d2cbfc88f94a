#include "rerun/remote/pieces.hpp"

#include <gtest/gtest.h>

namespace tickrec::rerun {
namespace {

PlayedPiece piece_with(std::initializer_list<uint64_t> hashes) {
  PlayedPiece piece;
  piece.mutable_hashes()->Add(hashes.begin(), hashes.end());
  return piece;
}

struct Pieces : testing::Test {
  Pieces() { EXPECT_TRUE(join_piece(whole, {Step(10), Step(12)}, piece_with({1, 2, 3}))); }
  Report whole{.steps = {Step(10), Step(14)}};
  const StepRange rest{Step(12), Step(14)};
};

TEST_F(Pieces, JoinWithOneHashForEachStep) {
  ASSERT_TRUE(join_piece(whole, rest, piece_with({3, 4, 5})));
  EXPECT_EQ(whole.hashes.size(), whole.steps.count());
}

TEST_F(Pieces, PassOnlyOnceTheyCoverEveryStep) {
  EXPECT_EQ(Report().verdict(), Verdict::kInconclusive);
  EXPECT_EQ(whole.verdict(), Verdict::kInconclusive);
  EXPECT_EQ(whole.why_inconclusive().value().reason, "nothing was compared in steps 13 to 14.");
  ASSERT_TRUE(join_piece(whole, rest, piece_with({3, 4, 5})));
  EXPECT_EQ(whole.verdict(), Verdict::kIdentical);
}

TEST_F(Pieces, HaveOnlyTheLastStepsFullHash) {
  PlayedPiece middle = piece_with({3, 4});
  middle.set_full_hash(4);
  ASSERT_TRUE(join_piece(whole, {Step(12), Step(13)}, middle));
  ASSERT_TRUE(join_piece(whole, {Step(13), Step(14)}, piece_with({4, 5})));
  EXPECT_FALSE(whole.full_hash);
}

TEST_F(Pieces, DoNotJoinAtAnotherHashOrWithAStepUnplayed) {
  EXPECT_FALSE(join_piece(whole, rest, piece_with({9, 4, 5})));
  EXPECT_FALSE(join_piece(whole, rest, piece_with({3, 4})));
  EXPECT_FALSE(join_piece(whole, rest, PlayedPiece()));
}

TEST_F(Pieces, MayStopOnlyInTheLastStep) {
  PlayedPiece crashed = piece_with({3, 4});
  crashed.mutable_stop()->set_step(13);
  EXPECT_FALSE(join_piece(whole, rest, crashed));
  crashed.mutable_stop()->set_step(14);
  ASSERT_TRUE(join_piece(whole, rest, crashed));
  EXPECT_EQ(whole.original.stop.value().step, Step(14));
  EXPECT_EQ(whole.verdict(), Verdict::kIdentical);
}

}  // namespace
}  // namespace tickrec::rerun
