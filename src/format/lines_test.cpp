#include "format/lines.hpp"

#include <gmock/gmock.h>

#include <random>

#include "format/checkpoint.hpp"
#include "format/compression.hpp"

namespace tickrec::format {
namespace {

TEST(Lines, GiveBackAnyDifference) {
  std::mt19937_64 random(1);
  for (const size_t size : {size_t{1}, size_t{4099}, kChunkBytes - 1, kChunkBytes}) {
    for (const size_t changes : {0, 1, 100, 10'000, 3'000'000}) {
      Bytes difference(size, '\0');
      for (size_t count = 0; count < changes; ++count)
        difference[random() % size] = static_cast<char>(random());
      Bytes chunk(size, '\0');
      apply_lines(encode_lines(difference), chunk);
      ASSERT_TRUE(chunk == difference) << size << " " << changes;
    }
  }
}

TEST(Lines, LeaveOutThePagesThatAreNotNamed) {
  Bytes chunk(kChunkBytes, '\0');
  apply_lines(encode_lines(Bytes(kChunkBytes, 'x'), 0b10), chunk);
  EXPECT_EQ(chunk.find('x'), 4096U);
  EXPECT_EQ(std::ranges::count(chunk, 'x'), 4096);
}

TEST(Lines, AreDamagedIfCutPaddedOrTooLongForTheirChunk) {
  Bytes chunk(8192, '\0');
  std::generate_n(&chunk[4096], 1000, std::mt19937(1));
  const Bytes whole = encode_lines(chunk);
  for (size_t size = 0; size < whole.size(); ++size)
    EXPECT_THROW(apply_lines(whole.substr(0, size), chunk), Error);
  EXPECT_THROW(apply_lines(whole + "x", chunk), Error);
  EXPECT_THROW(apply_lines(whole, std::span(chunk).first(5000)), Error);
}

TEST(Lines, MayFollowADeltaOfVersion1) {
  const Bytes key = compress(Bytes(5000, '\1'));
  const Bytes old = compress(Bytes(5000, '\2'));
  const Bytes lines = encode_lines(Bytes(5000, '\4'));
  Bytes chunk(5000, 'x');
  restore_chunk(std::vector<BytesView>{key, old, lines}, chunk);
  EXPECT_EQ(chunk, Bytes(5000, '\7'));
  restore_chunk(std::vector<BytesView>{lines}, chunk);
  EXPECT_EQ(chunk, Bytes(5000, '\4'));
}

}  // namespace
}  // namespace tickrec::format
