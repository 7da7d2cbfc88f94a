#include "gateway/api/timeline.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace tickrec::api {
namespace {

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
