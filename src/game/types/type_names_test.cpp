#include "game/types/type_names.hpp"

#include <gmock/gmock.h>

namespace tickrec::types {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(TypeNames, ArgumentsAreSplitOnlyAtTheOutermostCommas) {
  EXPECT_THAT(template_arguments("map<pair<int, int>, void (*)(int, int), less<void> >"),
              ElementsAre("pair<int, int>", "void (*)(int, int)", "less<void>"));
  EXPECT_THAT(template_arguments("Cell"), IsEmpty());
  EXPECT_THAT(template_arguments("Cell<"), IsEmpty());
}

TEST(TypeNames, ALambdaIsNamedWithoutTheLineThatClangGivesIt) {
  EXPECT_EQ(without_places("map<int, (lambda at a.cpp:3:9), (lambda at b/c.hpp:12:1)>"),
            "map<int, (lambda), (lambda)>");
  EXPECT_EQ(without_places("set<int, (lambda at "), "set<int, (lambda");
}

TEST(TypeNames, ACountIsKnownByItsWords) {
  for (const char* name : {"kCount", "N_TOOLS", "kNumberOfGems", "ITEM_CNT", "kSentinel"})
    EXPECT_TRUE(names_a_count(name)) << name;
  for (const char* name : {"kCounter", "N", "kNumber", "kEnd", "ROCK_N_ROLL"})
    EXPECT_FALSE(names_a_count(name)) << name;
}

}  // namespace
}  // namespace tickrec::types
