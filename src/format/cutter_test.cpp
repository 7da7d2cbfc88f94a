#include "format/cutter.hpp"

#include <gmock/gmock.h>

#include <random>
#include <set>

namespace tickrec::format {
namespace {

constexpr size_t kMostBytes = 64 << 10;

Bytes letters(size_t size, unsigned alphabet) {
  std::mt19937 random(size);
  Bytes bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>('a' + random() % alphabet);
  return bytes;
}

std::vector<Bytes> cut(BytesView bytes, size_t at_a_time = SIZE_MAX) {
  std::vector<Bytes> parts;
  Cutter cutter(kMostBytes, [&](BytesView part) { parts.emplace_back(part); });
  for (; !bytes.empty(); bytes.remove_prefix(std::min(at_a_time, bytes.size())))
    cutter.add(bytes.substr(0, at_a_time));
  cutter.end();
  return parts;
}

TEST(Cutter, GivesEveryByteInPartsOfBoundedSizeHoweverTheyCome) {
  for (const unsigned alphabet : {1, 2, 26, 256}) {
    const Bytes bytes = letters(1'000'003, alphabet);
    const std::vector<Bytes> parts = cut(bytes);
    Bytes joined;
    for (const Bytes& part : parts) {
      joined += part;
      EXPECT_LE(part.size(), kMostBytes);
      EXPECT_TRUE(part.size() >= kMostBytes / 4 || &part == &parts.back());
    }
    EXPECT_TRUE(joined == bytes);
    for (const size_t at_a_time : {1, 63, 5000}) EXPECT_TRUE(cut(bytes, at_a_time) == parts);
  }
}

TEST(Cutter, AnInsertionChangesFewParts) {
  for (const unsigned alphabet : {26, 256}) {
    const Bytes bytes = letters(8'000'000, alphabet);
    const std::vector<Bytes> parts = cut(bytes);
    EXPECT_GT(parts.size(), 2 * bytes.size() / kMostBytes);
    const std::set<Bytes> known(parts.begin(), parts.end());
    for (const size_t inserted : {100, 20'000}) {
      const auto changed = cut(Bytes(bytes).insert(1000, letters(inserted, alphabet)));
      EXPECT_LT(std::ranges::count_if(changed, [&](auto& part) { return !known.contains(part); }),
                parts.size() / 10);
    }
  }
}

// Rooms of two releases share parts only while this holds.
TEST(Cutter, CutsWhereItAlwaysHas) {
  std::vector<size_t> sizes;
  for (const Bytes& part : cut(letters(200'000, 256))) sizes.push_back(part.size());
  EXPECT_THAT(sizes, testing::ElementsAre(20442, 47705, 19773, 25865, 17318, 54746, 14151));
}

}  // namespace
}  // namespace tickrec::format
