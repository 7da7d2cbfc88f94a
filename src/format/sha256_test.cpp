#include "format/sha256.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tickrec::format {
namespace {

TEST(Sha256, GivesTheStandardsDigestOfAMillionLetters) {
  for (size_t count = 1; count <= kHashedTogether; ++count) {
    const std::vector<ObjectId> ids = object_ids(std::vector(count, Bytes(1'000'000, 'a')));
    ASSERT_EQ(ids.size(), count);
    for (const ObjectId& id : ids)
      EXPECT_EQ(id.hex(), "cdc76e5c9914fb9281a1c7e284d73e67f1809a48a497200e046d39ccc7112cd0");
  }
}

TEST(Sha256, ContentsOfAnyNumberAndLengthsHaveTheIdsThatTheyHaveAlone) {
  std::mt19937 random(1);
  for (size_t trial = 0; trial < 2000; ++trial) {
    std::vector<Bytes> contents(trial % (3 * kHashedTogether));
    for (Bytes& content : contents) {
      content.resize(random() % (trial % 7 == 0 ? 5000 : 300));
      std::ranges::generate(content, [&] { return static_cast<char>(random()); });
    }
    std::vector<ObjectId> alone(contents.size());
    std::ranges::transform(contents, alone.begin(), object_id);
    ASSERT_EQ(object_ids(contents), alone) << "trial " << trial;
  }
}

}  // namespace
}  // namespace tickrec::format
