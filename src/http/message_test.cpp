#include "http/message.hpp"

#include <gmock/gmock.h>

namespace tickrec::http {
namespace {

using testing::ElementsAre;

TEST(Target, IsSplitBeforeItsEscapesAreUndone) {
  const Target target = parse_target("/a%2Fb//c+d?text=x+%26%3d%E6%95%B5&flag&&=lost");
  EXPECT_THAT(target.path, ElementsAre("a/b", "c+d"));
  EXPECT_EQ(target.query, (Fields{{"text", "x &=敵"}, {"flag", ""}}));
  EXPECT_TRUE(parse_target("/").path.empty());
}

TEST(Target, RefusesWhatIsMalformed) {
  for (const char* bad : {"", "a", "/%", "/%4", "/%4g", "/?a=%"})
    EXPECT_THROW(parse_target(bad), Error) << bad;
}

TEST(Request, TakesOnlyWholeNumbers) {
  const Request request{parse_target("/?a=12&b=-1&c=1x&d=&e=99999999999999999999")};
  EXPECT_EQ(request.number("a"), 12);
  EXPECT_EQ(request.number("z"), std::nullopt);
  for (const char* bad : {"b", "c", "d", "e"}) EXPECT_THROW(request.number(bad), Error) << bad;
}

}  // namespace
}  // namespace tickrec::http
