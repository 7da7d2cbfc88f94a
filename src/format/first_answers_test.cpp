#include "format/first_answers.hpp"

#include <gtest/gtest.h>

#include "format/window.hpp"

namespace tickrec::format {
namespace {

Bytes packed(std::initializer_list<Reading> readings) {
  Bytes all;
  for (const Reading& reading : readings) append_reading(all, reading);
  return all;
}

Reading run_of(BytesView path, uint64_t offset, BytesView bytes) {
  return {.kind = ReadingKind::kBytes, .path = path, .number = offset, .answer = bytes};
}

TEST(FirstAnswers, AFilesRunsAllComeFromOneStep) {
  FirstAnswerFilter filter;
  const Bytes first = packed({run_of("a", 0, "12"), run_of("a", 2, "34")});
  EXPECT_EQ(filter.take_new(first), first);
  EXPECT_EQ(filter.take_new(packed({run_of("a", 1, "xy"), run_of("b", 0, "5")})),
            packed({run_of("b", 0, "5")}));
}

TEST(FirstAnswers, SmallAnswersGetRoomBeforeFiles) {
  const Reading small{.kind = ReadingKind::kAccess, .path = "b"};
  const Bytes both = packed({run_of("a", 0, "1234567890"), small});
  EXPECT_EQ(FirstAnswerFilter().take_new(both, both.size() - 1), packed({small}));
}

TEST(FirstAnswers, AnEngineGetsWhatTheRoomHadLastReadAndAStaticWhatItFirstDid) {
  const Bytes first = packed({run_of("a", 0, "1234"), run_of("a", 4, "")});
  Bytes history = history_of_set_up(first);
  append_steps_end(history, Step(5), packed({run_of("a", 2, "xyz")}));
  append_unkept_path(history, "a");
  append_steps_end(history, Step(9), packed({run_of("a", 1, "")}));
  EXPECT_EQ(answers_at(history, Step(9)).first, first);
  EXPECT_EQ(answers_at(history, Step(4)).latest, "");
  EXPECT_EQ(answers_at(history, Step(5)).latest,
            packed({run_of("a", 0, "12"), run_of("a", 2, "xyz")}));
  EXPECT_EQ(answers_at(history, Step(9)).latest, packed({run_of("a", 0, "1"), run_of("a", 1, "")}));
  EXPECT_TRUE(answers_at(history, Step(8)).unkept_paths.empty());
  EXPECT_TRUE(answers_at(history, Step(9)).unkept_paths.contains("a"));
  EXPECT_EQ(FirstAnswerFilter().take_new(history), first) << "as 0.2.0 reads it";
}

TEST(FirstAnswers, LaterPartsOfAFileThatHasNotChangedAreFirstAnswersToo) {
  Bytes history = history_of_set_up(packed({run_of("a", 0, "12")}));
  append_steps_end(history, Step(5), packed({run_of("a", 1, "23"), run_of("a", 9, "9")}));
  EXPECT_EQ(answers_at(history, Step(0)).first,
            packed({run_of("a", 0, "1"), run_of("a", 1, "23"), run_of("a", 9, "9")}));
}

TEST(FirstAnswers, AHoldHasThoseThatItsLogReachesAndTakesNoneForTheBuild) {
  const auto piece = [](Piece::Kind kind, uint64_t first, uint64_t last) {
    return pack(kind, {Step(first), Step(last)}, {Object(std::to_string(last))}).piece;
  };
  std::vector<Piece> pieces{piece(Piece::BUILD, 0, 29), piece(Piece::BUILD, 0, 999),
                            piece(Piece::BASE, 300, 300), piece(Piece::LOG, 300, 329)};
  EXPECT_FALSE(plan_window(pieces, {Step(300), Step(310)}).runnable);
  pieces.push_back(piece(Piece::BUILD, 0, 0));
  const Hold hold = hold_for(plan_window(pieces, {Step(300), Step(310)}));
  ASSERT_EQ(hold.pieces_size(), 4);
  EXPECT_EQ(hold.pieces(0).steps().last(), 0U);
  EXPECT_EQ(hold.pieces(1).steps().last(), 29U);
}

}  // namespace
}  // namespace tickrec::format
