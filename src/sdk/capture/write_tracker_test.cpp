#include "sdk/capture/write_tracker.hpp"

#include <gmock/gmock.h>
#include <sys/personality.h>

#include "sdk/capture/capture.hpp"

namespace tickrec::capture {
namespace {

TEST(WriteTracker, TrustsLinuxFromSixPointNine) {
  for (const char* release : {"6.9.0", "6.10.3-amd64", "6.18", "7.0.1", "10.1"})
    EXPECT_TRUE(lists_every_write(release)) << release;
  for (const char* release : {"6.7.12", "6.8.0-45-generic", "5.15.0", "6", "", "linux"})
    EXPECT_FALSE(lists_every_write(release)) << release;
}

TEST(WriteTracker, DoesNotTrackOnAnOlderKernel) {
  // This makes the kernel call itself 2.6.
  const int before = personality(UNAME26);
  if (before < 0) GTEST_SKIP() << "personality() is not allowed";
  const std::optional<std::string> why = why_tracking_is_unavailable();
  personality(before);
  EXPECT_THAT(why, testing::Optional(testing::HasSubstr("use Linux 6.9 or later")));
}

}  // namespace
}  // namespace tickrec::capture
