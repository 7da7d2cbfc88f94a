#include "format/image.hpp"

#include <gtest/gtest.h>

namespace tickrec::format {
namespace {

TEST(Image, IsNamedByItsFirstBytesUnlessItCouldRun) {
  EXPECT_STREQ(image_type("GIF89a").extension, "gif");
  EXPECT_STREQ(image_type("RIFF....WEBPVP8").media_type, "image/webp");
  EXPECT_STREQ(image_type("....ftypavif").extension, "avif");
  for (const char* other : {"", "RIFF....WAVE", "<svg onload='run()'/>"}) {
    EXPECT_STREQ(image_type(other).media_type, "application/octet-stream");
  }
}

}  // namespace
}  // namespace tickrec::format
