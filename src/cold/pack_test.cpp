#include "cold/pack.hpp"

#include <gmock/gmock.h>

#include "sim/scheduler.hpp"

namespace tickrec::cold {
namespace {

const std::vector<format::Object> kObjects{format::Object("the enemy's hidden goal"),
                                           format::Object("a tester's chat")};
const std::vector<ObjectId> kIds{kObjects[0].id(), kObjects[1].id()};

TEST(Pack, HidesItsObjectsAndTheirIds) {
  const Bytes sealed = seal("a/b", kObjects);
  for (const format::Object& object : kObjects) {
    EXPECT_EQ(sealed.find(object.content()), Bytes::npos);
    EXPECT_EQ(sealed.find(object.id().view()), Bytes::npos);
  }
  EXPECT_EQ(unseal("a/b", kIds, sealed).at(1).content(), kObjects[1].content());
}

TEST(Pack, OpensOnlyWholeAndUnderItsOwnNameAndIds) {
  const Bytes sealed = seal("a/b", kObjects);
  EXPECT_THROW(unseal("a/c", kIds, sealed), Error);
  EXPECT_THROW(unseal("a/b", std::span(kIds).first(1), sealed), Error);
  for (size_t at = 0; at < sealed.size(); ++at) {
    Bytes damaged = sealed;
    damaged[at] ^= 1;
    EXPECT_THROW(unseal("a/b", kIds, damaged), Error);
    EXPECT_THROW(unseal("a/b", kIds, sealed.substr(0, at)), Error);
  }
}

// Worked out from docs/formats/cold-store.md, with Python's `cryptography`.
TEST(Pack, KeepsItsFormat) {
  EXPECT_EQ(group_of(kIds), "8f281cf5cd329e2ec4ca601ed7b10e28");
  EXPECT_EQ(to_hex(seal("a/b", kObjects)),
            "5452503170e8283a53b6f4d671bcd6b03cf18a91df747068c5300de85c5ac03e"
            "e5ead8fa471bbe6094b9117b33003f19f135836f20fef6d5082bd83a");
}

TEST(Pack, AChangedObjectLeavesMostOthersInTheSamePacks) {
  sim::SeededRandom random(1);
  std::vector<format::Object> objects;
  while (objects.size() < 200) objects.emplace_back(random.bytes(200'000));
  const auto groups = [&] {
    std::set<std::string> found;
    PackCutter cutter(objects.size());
    std::vector<ObjectId> ids;
    for (const format::Object& object : objects) {
      ids.push_back(object.id());
      if (cutter.add(object)) found.insert(group_of(std::exchange(ids, {})));
    }
    return found;
  };
  const std::set<std::string> before = groups();
  objects.emplace(objects.begin() + 3, random.bytes(200'000));
  const auto is_new = [&](const std::string& group) { return !before.contains(group); };
  EXPECT_GE(before.size(), 10U);
  EXPECT_LE(std::ranges::count_if(groups(), is_new), 2);
}

}  // namespace
}  // namespace tickrec::cold
