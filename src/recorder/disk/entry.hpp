#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"

// The bytes of a segment file: see docs/formats/data-folder.md.
namespace tickrec::recorder {

enum class SegmentId : uint64_t {};  // Random, so that it also salts the segment's checksums.

enum class EntryKind : uint8_t {
  kObject = 1,
  kTable = 2,
  kSession = 3,
  kPiece = 4,
  kHold = 5,
  kErasure = 6,
  kTombstone = 7,
  kFact = 8,
  kReceipt = 9,
  kNeighbours = 10,
  kTombstonePage = 11,
  kTeams = 12,
  kRow = 13,
  kPool = 14,
};

constexpr uint32_t kEntryHeaderBytes = 24;

// A payload in parts, which are stored end to end.
using Parts = std::initializer_list<BytesView>;
uint32_t entry_bytes(Parts parts);

// `payload` is borrowed.
struct Entry {
  EntryKind kind;
  uint32_t offset;
  BytesView payload;

  uint32_t bytes() const { return kEntryHeaderBytes + payload.size(); }
};

// An entry is valid only at the place for which it was encoded, so neither a misdirected write nor
// a lookalike inside someone's screenshot can pass for one.
Bytes encode_entry(SegmentId segment, uint32_t offset, EntryKind kind, Parts parts);
// The entry at the start of `bytes`, which were read at `offset`. Nothing if it is damaged or torn.
std::optional<Entry> decode_entry(SegmentId segment, uint32_t offset, BytesView bytes);
// The length that a sound header there states, with the header's own.
std::optional<uint64_t> stated_entry_bytes(SegmentId segment, uint32_t offset, BytesView bytes);
// Every sound entry of a whole file. Damage costs the entries that it touches and no others.
std::vector<Entry> scan_entries(SegmentId segment, BytesView file);

// An object's payload is its content and then its id.
ObjectId id_of_object(BytesView payload);

// A full segment of objects ends in a table of them, so that a restart need not read it.
struct TableRow {
  ObjectId id;
  uint32_t offset;
  uint32_t bytes;
};
using TableLength = uint32_t;  // Of the table's entry. It is the last thing in the file.
constexpr uint32_t kTableFrameBytes = kEntryHeaderBytes + sizeof(TableLength);

Bytes encode_table(SegmentId segment, uint32_t offset, const std::vector<TableRow>& rows);
std::optional<std::vector<TableRow>> decode_table(SegmentId segment, uint32_t offset,
                                                  BytesView bytes);

}  // namespace tickrec::recorder
