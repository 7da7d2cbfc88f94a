#include "rerun/source/object_cache.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/error.hpp"

namespace tickrec::rerun {
namespace {

TEST(ObjectCache, StaysNearItsSize) {
  const std::filesystem::path folder = fmt::format("{}cache-{}", testing::TempDir(), getpid());
  constexpr uint64_t kBytes = 100'000;
  const ObjectCache cache(folder, kBytes);
  const auto object = [](int number) { return format::Object(fmt::format("{:1000}", number)); };
  for (int number = 0; number < 1000; ++number) cache.keep(object(number));

  int kept = 0;
  for (int number = 0; number < 1000; ++number) kept += cache.find(object(number).id()) ? 1 : 0;
  EXPECT_GE(kept, 100);
  EXPECT_LE(kept, 130);
  std::filesystem::remove_all(folder);
}

TEST(ObjectCache, AFolderThatCannotBeWrittenIsOnlyEmpty) {
  const ObjectCache cache("/dev/null/cache");
  const format::Object object("content");
  cache.keep(object);
  EXPECT_FALSE(cache.find(object.id()));
}

}  // namespace
}  // namespace tickrec::rerun
