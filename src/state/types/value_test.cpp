#include "state/types/value.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "state/compare/comparison.hpp"
#include "state/types/address_namer.hpp"
#include "state/types/zoo_fixture.hpp"

namespace tickrec::types {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class ZooWorld : public testing::Test {
 protected:
  std::string text(std::string_view path) const { return zoo::text_at(world, path); }
  uint64_t address(std::string_view path) const { return Value::root(world).find(path)->address(); }
  std::string name(uint64_t at) const { return AddressNamer(world).locate(at).name; }

  const Bytes bytes = zoo::world_at(200);
  const WorldView world{zoo::program("original"), bytes};
};

TEST_F(ZooWorld, EveryKindOfValueReadsByPath) {
  EXPECT_EQ(text("animals[1].name"), "\"tiger\"");
  EXPECT_EQ(text("animals[0].mood"), "kHungry");
  EXPECT_EQ(text("animals[0].sound"), "\"roar\"");
  EXPECT_EQ(text("gates"), "[{kind: 0, wear: 0}, {kind: 0, wear: 0}]");
  EXPECT_EQ(text("spare_cell.wear"), "0");
  EXPECT_EQ(text("last_cell.kind"), "0");
  EXPECT_EQ(text("record"), "null");
  EXPECT_EQ(text("keepers[4]"), "{first: 5, second: {badge: \"keeper\", meals: 80}}");
  EXPECT_EQ(text("sightings[3].second"), "50");
  EXPECT_EQ(text("recent[0]"), "51");
  EXPECT_EQ(text("recent[149]"), "200");
  EXPECT_EQ(text("recent[150]"), "absent");
  EXPECT_EQ(text("favourite"), "&animals[2]");
  EXPECT_EQ(text("favourite_hunger"), "&animals[1].hunger");
  EXPECT_EQ(text("feeder"), "&zoo::feed(zoo::Animal&)");
}

TEST_F(ZooWorld, ALongListDoesNotHideWhatFollowsIt) {
  const Json json = Value::root(world).json(1000);
  EXPECT_THAT(json["ground"].back().get<std::string>(), HasSubstr("more"));
  EXPECT_EQ(json["keepers"][0]["second"]["meals"], 80);
}

TEST_F(ZooWorld, AWrongPathSaysWhatIsThere) {
  EXPECT_THAT([&] { text("animals[99].hungr"); }, ThrowsMessage<Error>(HasSubstr("hunger, mood")));
  EXPECT_THAT([&] { text("animals.name"); }, ThrowsMessage<Error>(HasSubstr("needs an index")));
  EXPECT_THAT([&] { text("random[0]"); }, ThrowsMessage<Error>(HasSubstr("not a list")));
  for (const char* path : {"animals[", "animals[-1]", ".random", "animals[0]name", "a..b", "a]"}) {
    EXPECT_THAT([&] { text(path); }, ThrowsMessage<Error>(HasSubstr("is not a path"))) << path;
  }
}

TEST_F(ZooWorld, AnyByteIsNamedByWhatLeadsToIt) {
  EXPECT_EQ(name(address("ground[5].wear") + 2), "ground[5].wear");
  EXPECT_EQ(name(address("ground[5].kind") + 1), "ground[5]+1 (unused)");
  EXPECT_EQ(name(address("animals[3].habit") + 8), "animals[3].habit.angle");
  const elf::Symbol* motto = world.program().file().symbol_named("_ZN3zoo5mottoB5cxx11E");
  EXPECT_EQ(name(motto->address + 8), "zoo::motto");
  EXPECT_EQ(name(world.read(motto->address) + 3), "zoo::motto");
}

// Every byte of the header, the globals and the small blocks is a candidate, then a sample of the
// rest.
TEST_F(ZooWorld, AFlippedBitAnywhereIsLocated) {
  std::mt19937_64 random(1);
  const uint64_t heap = world.header().heap_begin - ingame::kWorldAddress;
  const uint64_t root = world.header().root - ingame::kWorldAddress;
  std::vector<uint64_t> offsets;
  for (uint64_t i = 0; i < 64; i += 3) offsets.insert(offsets.end(), {i, ingame::kPageBytes + i});
  for (uint64_t i = 0; i < Value::root(world).type().size; ++i) offsets.push_back(root + i);
  for (int i = 0; i < 500; ++i) offsets.push_back(heap + random() % 6000);
  for (int i = 0; i < 100; ++i) offsets.push_back(random() % bytes.size());

  Bytes flipped = bytes;
  const AddressNamer places(world);
  for (const uint64_t offset : offsets) {
    flipped[offset] ^= static_cast<char>(1 << random() % 8);
    const auto found = locate_differences(world, WorldView(world.program(), flipped));
    EXPECT_THAT(found, testing::Contains(testing::Field(
                           &Difference::path, places.locate(ingame::kWorldAddress + offset).name)))
        << offset;
    flipped[offset] = bytes[offset];
  }
}

TEST_F(ZooWorld, ChangedPagesAloneGiveTheSameAnswer) {
  Bytes other = bytes;
  Comparison comparison(world, WorldView(world.program(), other));
  EXPECT_TRUE(comparison.compare().values.empty());

  const uint64_t offset = address("ground[54321].wear") - ingame::kWorldAddress;
  const std::vector<uint32_t> pages{static_cast<uint32_t>(offset / ingame::kPageBytes)};
  other[offset] ^= 1;
  for (const std::span<const uint32_t> changed : {std::span(pages), std::span<const uint32_t>()}) {
    const Differences found = comparison.compare(whole_pages(changed));
    ASSERT_EQ(found.values.size(), 1);
    EXPECT_EQ(found.values[0].path, "ground[54321].wear");
  }
  other[offset] ^= 1;
  EXPECT_TRUE(comparison.compare(whole_pages(pages)).values.empty());
}

}  // namespace
}  // namespace tickrec::types
