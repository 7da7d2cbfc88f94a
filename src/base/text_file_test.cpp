#include "base/text_file.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/files.hpp"

namespace tickrec {
namespace {

TEST(TextFile, IsTheSameHoweverItWasSaved) {
  const std::string path = testing::TempDir() + "text-file-" + std::to_string(getpid());
  for (const char* saved : {"x\n\ny\n", "x\r\n\r\ny\r\n", "x\r\ry\r", "\xef\xbb\xbfx\n\ny\n"}) {
    write_file(path, saved);
    EXPECT_EQ(read_text_file(path), "x\n\ny\n");
  }
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace tickrec
