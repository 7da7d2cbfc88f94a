#include "recorder/repair/census.hpp"

#include <ranges>

#include "recorder/store/store.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

// A recorder that is alone, so that all of its holds are short, and stay so.
struct LoneCensus : ::testing::Test, World {
  static constexpr size_t kHolds = 25;

  LoneCensus() {
    process.host().disk.make_folder("/data");
    store.emplace(process.host(), "/data", 10 * kMB, 0.5, 10min);
    process.run(store->open({}));
    for (size_t i = 0; i < kHolds; ++i) {
      Keep request = new_keep(400);
      for (const Piece& piece : request.hold().pieces()) {
        for (const Bytes& id : piece.objects()) request.add_objects(contents.at(ObjectId(id)));
      }
      EXPECT_EQ(process.run(store->keep(std::move(request))).answer(), Keep::Reply::HELD);
    }
  }

  static os::Task<protocol::WhichHolds::Reply> has_all(protocol::WhichHolds question) {
    protocol::WhichHolds::Reply reply;
    reply.mutable_recorder()->set_id(RecorderId().bytes());
    *reply.mutable_holds() = question.holds();
    co_return reply;
  }
  std::set<HoldId> count() {
    universe.run_for(10s);
    Census census(process.host(), {}, 3);
    const Census::Count count_here = has_all;
    process.run(census.take(store->holds, count_here, sightings));
    EXPECT_EQ(census.unsettled.size(), sightings.holds.size());
    const auto ids = std::views::keys(sightings.holds);
    return {ids.begin(), ids.end()};
  }

  sim::Process process{universe, "recorder"};
  std::optional<recorder::Store> store;
  Census::Sightings sightings{.most = 10};
};

TEST_F(LoneCensus, KeepsToAFewHoldsForLongEnoughToRepairThem) {
  const std::set<HoldId> first = count();
  EXPECT_EQ(first.size(), sightings.most);
  const os::Time began = universe.now();
  while (universe.now() < began + 90s) EXPECT_EQ(count(), first);
}

TEST_F(LoneCensus, ComesToEveryHoldThoughSomeCannotBeRepaired) {
  std::set<HoldId> seen;
  for (const os::Time end = universe.now() + 6min; universe.now() < end;) {
    seen.merge(count());
    EXPECT_LE(sightings.holds.size(), sightings.most);
  }
  EXPECT_EQ(seen.size(), kHolds);
}

}  // namespace
}  // namespace tickrec::recorder::testing
