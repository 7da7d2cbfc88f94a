#include "sdk/shared_memory/step_ring.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <thread>

#include "sdk/capture/fault_alarm.hpp"
#include "sdk/capture/mapping.hpp"

namespace tickrec::shared_memory {
namespace {

class StepRingTest : public testing::Test {
 protected:
  static StepRecord record_of(uint64_t number, size_t action_bytes) {
    Bytes actions(action_bytes, static_cast<char>(number));
    if (!actions.empty()) actions.front() = '<';
    return {Step(number),  actions,           Chain{number - 1},
            Chain{number}, StateHash{number}, MessageDigest{~number}};
  }

  bool write(const StepRecord& record) {
    if (!writer_.begin(record.step, record.actions, record.chain_before, record.chain))
      return false;
    writer_.finish(*record.messages);
    writer_.settle(record.hash);
    return true;
  }

  capture::MemoryFile file_{"ring", sizeof(StepRing)};
  capture::Mapping mapping_{file_, capture::Mapping::Access::kReadWrite};
  StepRing& ring_ = *reinterpret_cast<StepRing*>(mapping_.bytes().data());
  StepWriter writer_{ring_};
  StepReader reader_{ring_};
};

TEST_F(StepRingTest, ActionsCanBeReadBeforeTheStepEnds) {
  writer_.begin(Step(1), "abc", Chain{0}, Chain{1});
  EXPECT_EQ(reader_.peek()->record, (StepRecord{Step(1), "abc", Chain{0}, Chain{1}}));
  writer_.finish(MessageDigest{5});
  EXPECT_FALSE(reader_.peek()->settled);
  writer_.settle(std::nullopt);
  EXPECT_TRUE(reader_.peek()->settled);
  EXPECT_EQ(reader_.peek()->record.messages, MessageDigest{5});
  EXPECT_EQ(reader_.peek()->record.hash, std::nullopt);
}

TEST_F(StepRingTest, ANewReaderStartsAfterWhatWasConfirmed) {
  for (uint64_t step = 0; step < 10; ++step) write(record_of(step, step));
  for (int count = 0; count < 6; ++count) reader_.advance();
  reader_.confirm(Step(3));
  EXPECT_EQ(StepReader(ring_).peek()->record, record_of(4, 4));
  reader_.confirm(Step(100));
  EXPECT_EQ(StepReader(ring_).peek()->record, record_of(6, 6));
}

TEST_F(StepRingTest, AFullRingDropsNewRecordsAndKeepsOldOnes) {
  uint64_t kept = 0;
  while (write(record_of(kept, limits::kStepBytes))) ++kept;
  EXPECT_EQ(kept, 63U);
  for (uint64_t step = 0; step < kept; ++step, reader_.advance()) {
    ASSERT_TRUE(reader_.peek()->record == record_of(step, limits::kStepBytes));
  }
  reader_.confirm(Step(kept));
  EXPECT_TRUE(write(record_of(99, limits::kStepBytes)));
  EXPECT_TRUE(reader_.peek()->record == record_of(99, limits::kStepBytes));
}

TEST_F(StepRingTest, WritingCausesNoPageFaults) {
  const StepRecord record = record_of(1, 2000);
  write(record);
  const int64_t before = capture::FaultAlarm::faults();
  for (int count = 0; count < 500; ++count) write(record);
  // Without its space prepared it would be 250. The kernel may cause a few, by moving pages.
  EXPECT_LT(capture::FaultAlarm::faults() - before, 10);
}

TEST_F(StepRingTest, ManyLapsArriveIntactAndLeaveLittleMemoryInUse) {
  constexpr uint64_t kSteps = 6000;
  const auto expected = [](uint64_t step) { return record_of(step, step * 7919 % 750'000); };
  std::jthread room([&] {
    for (uint64_t step = 0; step < kSteps; ++step) {
      while (!write(expected(step))) std::this_thread::yield();
    }
  });
  for (uint64_t step = 0; step < kSteps; ++step) {
    std::optional<StepReader::Peeked> next;
    while (!(next = reader_.peek()) || !next->settled) std::this_thread::yield();
    EXPECT_TRUE(next->record == expected(step)) << step;
    reader_.advance();
    reader_.confirm(Step(step));
  }
  room.join();
  EXPECT_GT(ring_.written, 2 * StepRing::kBytes);
  struct stat status{};
  fstat(file_.fd(), &status);
  EXPECT_LT(status.st_blocks * 512, 8 << 20);
}

}  // namespace
}  // namespace tickrec::shared_memory
