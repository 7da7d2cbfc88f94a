#include "format/log.hpp"

#include <gmock/gmock.h>

#include <random>

#include "base/readings.hpp"

namespace tickrec::format {
namespace {

using testing::ElementsAreArray;
using testing::HasSubstr;

// `players` send four random bytes in each step.
std::vector<StepRecord> play(uint64_t steps, uint32_t players = 3, uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  std::vector<StepRecord> records;
  Chain chain = first_chain(seed, "");
  for (Step step; step < Step(steps); ++step) {
    StepRecord record{.step = step,
                      .chain_before = chain,
                      .hash = StateHash{random()},
                      .messages = MessageDigest{random()}};
    for (uint32_t client = 1; client <= players && step > Step(0); ++client) {
      Bytes input;
      ByteWriter(input).fixed(static_cast<uint32_t>(random()));
      append_action(record.actions, {1, client, static_cast<uint32_t>(step.number()), input});
    }
    record.chain = chain = next_chain(chain, step, record.actions);
    records.push_back(std::move(record));
  }
  return records;
}

Bytes run_of(const std::vector<StepRecord>& records, size_t first, size_t count) {
  return encode_run(std::span(records).subspan(first, count));
}

template <typename Work>
Error error_of(Work work) {
  try {
    work();
  } catch (const Error& error) {
    return error;
  }
  return {Cause::kInternal, "nothing was thrown"};
}

TEST(Log, IsOfVersion1UntilTheGameNeedsItsReadings) {
  std::vector<StepRecord> records = play(3);
  const Bytes without_readings = encode_run(records);
  for (StepRecord& record : records) append_clock(record.readings, {.unix_us = 9, .age_us = 2});
  EXPECT_TRUE(encode_run(records).starts_with(without_readings));
  EXPECT_EQ(decode_run(encode_run(records)), records);

  append_reading(records.back().readings, {.kind = ReadingKind::kNewFeature});
  EXPECT_TRUE(encode_run(records).starts_with("TRL\2"));
  EXPECT_EQ(decode_run(encode_run(records)), records);

  append_reading(records.front().readings,
                 {.kind = ReadingKind::kNewFeature, .number = kFeatureOfVersion3});
  EXPECT_TRUE(encode_run(records).starts_with("TRL\3"));
  EXPECT_EQ(decode_run(encode_run(records)), records);
}

TEST(Log, KeepsEveryActionInOrder) {
  StepRecord record{.step = Step(7), .chain_before = Chain{5}};
  const std::vector<Action> actions{
      {1, 9, 4, "A"}, {1, 9, 4, "A"}, {1, 9, 2, "B"}, {2, 0, 0, ""}, {65535, ~0U, ~0U, "end"}};
  for (const Action& action : actions) append_action(record.actions, action);
  record.chain = next_chain(record.chain_before, record.step, record.actions);

  const std::vector<StepRecord> decoded = decode_run(encode_run(std::span(&record, 1)));
  ASSERT_EQ(decoded, std::vector{record});
  EXPECT_EQ(unpack_actions(decoded[0].actions), actions);
}

TEST(Log, CostsLittleMoreThanThePlayersOwnBytes) {
  const std::vector<StepRecord> records = play(31, 64);
  constexpr size_t kIncompressible = size_t{30} * (64 * 4 + 16);
  EXPECT_LT(run_of(records, 1, 30).size(), kIncompressible * 105 / 100);
}

TEST(Log, ListsUnhashedStepsButNotAnUnfinishedOne) {
  std::vector<StepRecord> records = play(10);
  for (const size_t step : {2, 3, 6, 9}) records[step].hash.reset();
  records[9].messages.reset();

  const Packed packed = pack_run(records);
  ASSERT_EQ(packed.piece.unhashed_size(), 2);
  EXPECT_EQ(to_range(packed.piece.unhashed(0)), (StepRange{Step(2), Step(3)}));
  EXPECT_EQ(to_range(packed.piece.unhashed(1)), (StepRange{Step(6), Step(6)}));
  EXPECT_EQ(decode_run(packed.objects[0].content()), records);
}

TEST(Log, RefusesARecordThatIsRemovedRepeatedOrSwapped) {
  for (const uint32_t players : {0, 3}) {
    const std::vector<StepRecord> records = play(6, players);
    for (ptrdiff_t at = 1; at < 5; ++at) {
      std::vector<StepRecord> removed = records;
      removed.erase(removed.begin() + at);
      std::vector<StepRecord> repeated = records;
      repeated.insert(repeated.begin() + at, records[at]);
      std::vector<StepRecord> swapped = records;
      std::swap(swapped[players > 0 ? at : 0], swapped[at + 1]);

      for (const auto& wrong : {removed, repeated, swapped}) {
        const Error error = error_of([&] { decode_run(encode_run(wrong)); });
        EXPECT_EQ(error.cause(), Cause::kDamaged);
        EXPECT_THAT(error.what(), HasSubstr("the log of steps"));
      }
    }
  }
}

TEST(Log, RefusesEveryTruncation) {
  const Bytes run = encode_run(play(5));
  for (size_t size = 0; size < run.size(); ++size)
    EXPECT_EQ(error_of([&] { decode_run(run.substr(0, size)); }).cause(), Cause::kDamaged);
}

TEST(LogReader, StartsInsideARunAndSkipsAnOverlap) {
  const std::vector<StepRecord> records = play(20);
  LogReader reader(Step(4), records[4].chain_before);
  EXPECT_THAT(reader.read(run_of(records, 0, 10)), ElementsAreArray(&records[4], 6));
  EXPECT_THAT(reader.read(run_of(records, 8, 12)), ElementsAreArray(&records[10], 10));
  EXPECT_EQ(reader.next(), Step(20));
}

TEST(LogReader, RefusesAWrongRunAndThenTakesTheRightOne) {
  const std::vector<StepRecord> records = play(30);
  LogReader reader(Step(0));
  reader.read(run_of(records, 0, 10));

  const Error gap = error_of([&] { reader.read(run_of(records, 20, 10)); });
  EXPECT_EQ(gap.cause(), Cause::kRefused);
  EXPECT_THAT(gap.what(), HasSubstr("steps 10 to 19"));
  EXPECT_EQ(error_of([&] { reader.read(run_of(records, 0, 10)); }).cause(), Cause::kDamaged);
  const std::vector<StepRecord> other_room = play(30, 3, 2);
  EXPECT_EQ(error_of([&] { reader.read(run_of(other_room, 10, 10)); }).cause(), Cause::kDamaged);

  EXPECT_EQ(reader.read(run_of(records, 10, 10)).size(), 10);
}

}  // namespace
}  // namespace tickrec::format
