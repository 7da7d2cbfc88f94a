#include "recorder/disk/entry.hpp"

#include <gtest/gtest.h>

namespace tickrec::recorder {
namespace {

constexpr SegmentId kSegment{42};

Bytes file_of(std::initializer_list<BytesView> payloads) {
  Bytes file;
  for (const BytesView payload : payloads) {
    file += encode_entry(kSegment, file.size(), EntryKind::kFact, {payload});
  }
  return file;
}

std::vector<Bytes> payloads_in(BytesView file, SegmentId segment = kSegment) {
  std::vector<Bytes> payloads;
  for (const Entry& entry : scan_entries(segment, file)) payloads.emplace_back(entry.payload);
  return payloads;
}

TEST(Entry, DamageToAnyByteCostsOnlyItsOwnEntry) {
  const Bytes file = file_of({"one..", "two..", "three"});
  for (size_t offset = 0; offset < file.size(); ++offset) {
    Bytes damaged = file;
    damaged[offset] = static_cast<char>(~damaged[offset]);
    std::vector<Bytes> expected{"one..", "two..", "three"};
    expected.erase(expected.begin() + static_cast<int>(offset / (file.size() / 3)));
    EXPECT_EQ(payloads_in(damaged), expected) << "at " << offset;
  }
}

TEST(Entry, ATornTailCostsOnlyTheLastEntry) {
  const Bytes file = file_of({"one", "two"});
  for (size_t size = file.size() / 2; size < file.size(); ++size) {
    EXPECT_EQ(payloads_in(file.substr(0, size)), std::vector<Bytes>{"one"});
  }
}

TEST(Entry, IsValidOnlyWhereItWasWritten) {
  const Bytes file = file_of({"one"});
  EXPECT_TRUE(payloads_in(file, SegmentId{43}).empty());
  EXPECT_TRUE(payloads_in(" " + file).empty());
}

TEST(Entry, OneInsideADamagedPayloadIsNotTakenForReal) {
  Bytes file = file_of({file_of({"forged"})});
  file[5] = 1;
  EXPECT_TRUE(payloads_in(file).empty());
}

TEST(Entry, ATableEndsInItsOwnLength) {
  const ObjectId id(Bytes(ObjectId::kSize, 'x'));
  const Bytes table = encode_table(kSegment, 100, {{id, 0, 60}, {ObjectId(), 60, 40}});
  EXPECT_EQ(ByteReader(BytesView(table).substr(table.size() - 4)).fixed<TableLength>(),
            table.size());
  const auto rows = decode_table(kSegment, 100, table);
  ASSERT_EQ(rows.value().size(), 2U);
  EXPECT_EQ(rows->front().id, id);
  EXPECT_EQ(rows->back().offset, 60U);
}

}  // namespace
}  // namespace tickrec::recorder
