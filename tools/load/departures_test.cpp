#include "load/departures.hpp"

#include <gtest/gtest.h>

namespace tickrec::load {
namespace {

TEST(Departures, AreCountedForEachRecorderAndFailuresAreNot) {
  const std::map<std::string, uint64_t> expected{{"a:7400", 2}, {"b:7400", 1}};
  EXPECT_EQ(departures_in("level=info event=\"left a recorder\" recorder=a:7400 session=1\n"
                          "level=warning event=\"recorder failed\" recorder=c:7400\n"
                          "level=info event=\"left a recorder\" recorder=b:7400\n"
                          "level=info event=\"left a recorder\" recorder=a:7400"),
            expected);
}

}  // namespace
}  // namespace tickrec::load
