#include "base/text.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace tickrec {
namespace {

using namespace std::chrono_literals;

TEST(Printable, KeepsEveryScriptAndDisarmsTheRest) {
  EXPECT_EQ(printable("敵が無敵 <b>é</b>"), "敵が無敵 <b>é</b>");
  EXPECT_EQ(printable("a\x1b[2Jb\n"), "a\\u001b[2Jb\\n");
  EXPECT_EQ(printable("\xc2\x9b"), "\\u009b");
  EXPECT_EQ(printable("\xff!\xe6\x95"), "\\xff!\\xe6\\x95");
}

TEST(WholeNumbers, AreDigitsAndNothingElse) {
  EXPECT_EQ(parse_whole_number("010", "step"), 10);
  for (const char* wrong : {"", "-1", "+1", "1 ", "1.0", "0x1", "18446744073709551616"}) {
    EXPECT_THROW(parse_whole_number(wrong, "step"), Error) << wrong;
  }
}

TEST(Sizes, AreReadAsPeopleWriteThem) {
  EXPECT_EQ(parse_size("500GB"), 500'000'000'000);
  EXPECT_EQ(parse_size(" 1.5 TiB "), 1'649'267'441'664);
  EXPECT_EQ(parse_size("64 kb"), 64'000);
  EXPECT_EQ(parse_size("2G"), 2'000'000'000);
  EXPECT_EQ(parse_size("17"), 17);
  for (const char* wrong : {"", "GB", "-1GB", "1,5 GB", "3 parsecs", "nan", "1e30"}) {
    EXPECT_THROW(parse_size(wrong), Error) << wrong;
  }
  EXPECT_EQ(format_size(1'500'000'000), "1.5 GB");
  EXPECT_EQ(format_size(0), "0 B");
}

TEST(Durations, NeedAUnit) {
  EXPECT_EQ(parse_duration("10 min"), 10min);
  EXPECT_EQ(parse_duration("1.5H"), 90min);
  EXPECT_THROW(parse_duration("10"), Error);
  EXPECT_EQ(format_duration(45s), "45 s");
}

TEST(Durations, ABareMIsMinutesOnlyWhereItCannotBeMonths) {
  EXPECT_EQ(parse_duration("3m"), 3min);
  for (const char* text : {"3m", "3M", " 1.5 m "}) EXPECT_THROW(parse_long_duration(text), Error);
  EXPECT_EQ(parse_long_duration("3min"), 3min);
  EXPECT_EQ(parse_long_duration("3ms"), 3ms);
  EXPECT_EQ(parse_long_duration("2w"), 14 * 24h);
}

}  // namespace
}  // namespace tickrec
