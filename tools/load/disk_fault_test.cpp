#include "load/disk_fault.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/files.hpp"

namespace tickrec::load {
namespace {

TEST(DiskFault, CorruptionInvertsOneByteInEachStartedMegabyte) {
  const auto folder =
      std::filesystem::path(testing::TempDir()) / ("corrupt-" + std::to_string(getpid()));
  std::filesystem::create_directories(folder / "inner");
  write_file(folder / "inner/file", Bytes(2'000'001, '\0'));
  corrupt_files(folder, Draws(1));
  const Bytes damaged = read_file(folder / "inner/file");
  std::filesystem::remove_all(folder);

  std::vector<size_t> megabytes;
  for (size_t at = 0; (at = damaged.find('\xff', at)) != Bytes::npos; ++at)
    megabytes.push_back(at / 1'000'000);
  EXPECT_THAT(megabytes, testing::ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace tickrec::load
