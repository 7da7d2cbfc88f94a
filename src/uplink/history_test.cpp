#include "uplink/history.hpp"

#include <gtest/gtest.h>

#include "sim/universe.hpp"

namespace tickrec::uplink {
namespace {

class StagingTest : public testing::Test {
 protected:
  static constexpr uint32_t kSlots = 64;

  // A piece that names `chunk`, which does not come with it.
  format::Packed base_of_chunk(uint64_t step) const {
    format::Packed packed = format::pack(format::Piece::BASE, {Step(step), Step(step)},
                                         {format::Object(std::to_string(step)), chunk});
    packed.objects.pop_back();
    return packed;
  }

  sim::Universe universe;
  sim::Process process{universe, "room"};
  std::shared_ptr<os::File> file = process.host().disk.open("spool", os::Disk::IfMissing::kCreate);
  Spool spool{file, kSlots};
  History history{process.host().loop, spool};
  const format::Object chunk{"a chunk"};
};

TEST_F(StagingTest, AnObjectLastsAsLongAsThePieceThatItWasFor) {
  history.stage(chunk);
  Entry& base = history.add(base_of_chunk(1));
  history.unstage(chunk.id());
  EXPECT_EQ(history.reader(chunk.id())(), chunk.content());
  history.forget(base);
  EXPECT_TRUE(spool.keys("").empty());
}

TEST_F(StagingTest, AnObjectOutlastsAnOlderPieceThatNamesIt) {
  Entry& older = history.add(format::pack(format::Piece::BASE, {}, {chunk}));
  history.stage(chunk);
  history.forget(older);
  EXPECT_EQ(history.read(chunk.id()), chunk.content());
}

TEST_F(StagingTest, AnObjectGoesWhenEveryPieceThatItWasForHasFailed) {
  history.stage(chunk);
  history.stage(chunk);
  history.unstage(chunk.id());
  EXPECT_EQ(history.read(chunk.id()), chunk.content());
  history.unstage(chunk.id());
  EXPECT_TRUE(spool.keys("").empty());
}

TEST_F(StagingTest, TheNextUplinkDropsWhatWasOnlyStaged) {
  history.stage(chunk);
  Spool next_spool(file, kSlots);
  ASSERT_FALSE(next_spool.keys("").empty());
  const History next(process.host().loop, next_spool);
  EXPECT_TRUE(next_spool.keys("").empty());
}

}  // namespace
}  // namespace tickrec::uplink
