#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "os/real_host.hpp"

namespace tickrec::os {
namespace {

int64_t blocks_read() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock;
}

TEST(RealDisk, ForgetsARangeThatIsLessThanAPage) {
  RealHost real;
  const Path path = ::testing::TempDir() + "real-disk-" + std::to_string(::getpid());
  std::ofstream(path) << std::string(100'000, 'x');
  const auto file = real.host().disk.open_to_read(path);
  real.run(file->sync());
  const auto reaches_device = [&](uint64_t offset, uint64_t size) {
    file->forget_cached(offset, size);
    const int64_t before = blocks_read();
    std::ifstream(path).seekg(5000).get();
    return blocks_read() > before;
  };
  const bool has_device = reaches_device(0, 0);
  const bool forgets_part = reaches_device(5000, 100);
  std::filesystem::remove(path);
  if (!has_device) GTEST_SKIP() << "this file system counts no reads from a device";
  EXPECT_TRUE(forgets_part);
}

TEST(RealDisk, ListsFilesAndLinksToThemInOrder) {
  RealHost real;
  Disk& disk = real.host().disk;
  const Path folder = ::testing::TempDir() + "real-disk-list-" + std::to_string(::getpid());
  disk.make_folder(folder / "folder");
  for (const char* name : {"c", "a"}) disk.open(folder / name, Disk::IfMissing::kCreate);
  std::filesystem::create_symlink("a", folder / "b");
  std::filesystem::create_symlink("nowhere", folder / "d");
  EXPECT_EQ(disk.list(folder), (std::vector<std::string>{"a", "b", "c"}));
  std::filesystem::remove_all(folder);
  EXPECT_THROW(disk.list(folder), Error);
}

}  // namespace
}  // namespace tickrec::os
