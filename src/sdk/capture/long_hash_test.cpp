#include "sdk/capture/long_hash.hpp"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <algorithm>
#include <random>

namespace tickrec::capture {
namespace {

TEST(LongHash, IsXxh3) {
  Bytes bytes(100'000, '\0');
  std::ranges::generate(bytes, std::mt19937_64(1));
  for (const size_t size : {0, 1, 240, 241, 1024, 1025, 99'999}) {
    const XXH128_hash_t wanted = XXH3_128bits(&bytes[1], size);
    const auto [low, high] = long_hash({&bytes[1], size});
    EXPECT_EQ(low, wanted.low64) << size;
    EXPECT_EQ(high, wanted.high64) << size;
  }
}

}  // namespace
}  // namespace tickrec::capture
