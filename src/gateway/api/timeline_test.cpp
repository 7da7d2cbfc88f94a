#include "gateway/api/timeline.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace tickrec::api {
namespace {

using format::Piece;

Piece piece(Piece::Kind kind, uint64_t first, uint64_t last, uint32_t client = 0) {
  const format::Object root(fmt::format("{} {} {}", static_cast<int>(kind), first, client));
  Piece made = format::pack(kind, {Step(first), Step(last)}, {root, format::Object("more")}).piece;
  made.set_client(client);
  return made;
}

TEST(Timeline, NamesEachThingInItsStepsOnceAndTheCheckpointsBeforeThem) {
  const std::vector<Piece> pieces{piece(Piece::BUILD, 0, 0),
                                  piece(Piece::BASE, 0, 0),
                                  piece(Piece::LOG, 0, 99),
                                  piece(Piece::BASE, 120, 120),
                                  piece(Piece::SHORTCUT, 120, 120),
                                  piece(Piece::LOG, 120, 300),
                                  piece(Piece::SCREENSHOT, 60, 60, 7),
                                  piece(Piece::SCREENSHOT, 60, 60, 7)};
  format::Report report;
  *report.add_drops()->mutable_steps() = format::to_steps({Step(100), Step(119)});
  *report.add_drops()->mutable_steps() = format::to_steps({Step(10), Step(10)});

  const Json json = timeline({Step(50), Step(200)}, pieces, {report, report});
  EXPECT_EQ(json["gaps"].dump(), R"([{"first":100,"last":119}])");
  EXPECT_EQ(json["runnable"].dump(), R"({"first":120,"last":200})");
  EXPECT_EQ(json["checkpoints"].dump(), R"([{"step":0,"kind":"base"},{"step":120,"kind":"base"}])");
  EXPECT_EQ(json["screenshots"].size(), 1);
  EXPECT_EQ(json["drops"].size(), 1);
}

TEST(Timeline, AThumbnailIsTheTestersOwnNearestScreenshot) {
  format::MarkInfo mark;
  mark.set_step(100);
  mark.set_client(7);
  const std::vector<Piece> pieces{
      piece(Piece::SCREENSHOT, 100, 100, 1), piece(Piece::SCREENSHOT, 70, 70, 7),
      piece(Piece::SCREENSHOT, 104, 104, 7), piece(Piece::FRAMES, 100, 100, 7)};
  EXPECT_EQ(thumbnail_of(mark, pieces), &pieces[2]);
  mark.set_client(0);
  EXPECT_EQ(thumbnail_of(mark, pieces), pieces.data());
}

TEST(Screenshots, ThatOfAPressIsShownInPlaceOfAnotherOfItsStep) {
  for (const size_t pressed : {0, 1}) {
    std::vector<format::Piece> pieces;
    for (const char* image : {"one", "two"}) {
      pieces.push_back(format::pack(format::Piece::SCREENSHOT, {Step(5), Step(5)},
                                    {format::Object(image), format::Object(image)})
                           .piece);
    }
    pieces[pressed].set_with_press(true);
    EXPECT_EQ(thumbnail_of({}, pieces), &pieces[pressed]);
    EXPECT_EQ(timeline({Step(0), Step(9)}, pieces, {})["screenshots"].back()["image"],
              to_hex(pieces[pressed].objects(1)));
  }
}

}  // namespace
}  // namespace tickrec::api
