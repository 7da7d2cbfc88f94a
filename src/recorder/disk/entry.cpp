#include "recorder/disk/entry.hpp"

#include <xxhash.h>

#include <array>
#include <cstddef>

namespace tickrec::recorder {
namespace {

constexpr std::array<char, 4> kMagic{'T', 'R', 'E', '1'};

struct Header {
  std::array<char, 4> magic;
  uint32_t payload_bytes;
  uint64_t checksum;
  uint32_t kind;
  uint32_t guard;  // Checks the fields above, so that a damaged length is never followed.
};
static_assert(sizeof(Header) == kEntryHeaderBytes);
static_assert(sizeof(TableRow) == 40);

uint64_t checksum_at(SegmentId segment, uint32_t offset, BytesView bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), static_cast<uint64_t>(segment) + offset);
}

uint32_t guard_of(SegmentId segment, uint32_t offset, const Header& header) {
  return checksum_at(segment, offset,
                     {reinterpret_cast<const char*>(&header), offsetof(Header, guard)});
}

}  // namespace

uint32_t entry_bytes(Parts parts) {
  uint32_t bytes = kEntryHeaderBytes;
  for (const BytesView part : parts) bytes += part.size();
  return bytes;
}

Bytes encode_entry(SegmentId segment, uint32_t offset, EntryKind kind, Parts parts) {
  Bytes entry;
  entry.reserve(entry_bytes(parts));
  entry.resize(kEntryHeaderBytes);
  for (const BytesView part : parts) entry.append(part);

  const BytesView payload = BytesView(entry).substr(kEntryHeaderBytes);
  Header header{.magic = kMagic,
                .payload_bytes = static_cast<uint32_t>(payload.size()),
                .checksum = checksum_at(segment, offset, payload),
                .kind = static_cast<uint32_t>(kind)};
  header.guard = guard_of(segment, offset, header);
  std::memcpy(entry.data(), &header, sizeof header);
  return entry;
}

std::optional<Entry> decode_entry(SegmentId segment, uint32_t offset, BytesView bytes) {
  if (bytes.size() < kEntryHeaderBytes) return std::nullopt;
  const auto header = ByteReader(bytes).fixed<Header>();
  if (header.guard != guard_of(segment, offset, header)) return std::nullopt;

  const BytesView payload = bytes.substr(kEntryHeaderBytes, header.payload_bytes);
  const auto kind = static_cast<EntryKind>(header.kind);
  if (payload.size() != header.payload_bytes ||
      header.checksum != checksum_at(segment, offset, payload) ||
      (kind == EntryKind::kObject && payload.size() < ObjectId::kSize)) {
    return std::nullopt;
  }
  return Entry{kind, offset, payload};
}

std::optional<uint64_t> stated_entry_bytes(SegmentId segment, uint32_t offset, BytesView bytes) {
  if (bytes.size() < kEntryHeaderBytes) return std::nullopt;
  const auto header = ByteReader(bytes).fixed<Header>();
  if (header.guard != guard_of(segment, offset, header)) return std::nullopt;
  return uint64_t{kEntryHeaderBytes} + header.payload_bytes;
}

std::vector<Entry> scan_entries(SegmentId segment, BytesView file) {
  const BytesView magic(kMagic.data(), kMagic.size());
  std::vector<Entry> entries;
  for (size_t offset = file.find(magic); offset != BytesView::npos;) {
    const std::optional<Entry> entry = decode_entry(segment, offset, file.substr(offset));
    if (entry) entries.push_back(*entry);
    offset = file.find(magic, offset + (entry ? entry->bytes() : 1));
  }
  return entries;
}

ObjectId id_of_object(BytesView payload) {
  return ObjectId(payload.substr(payload.size() - ObjectId::kSize));
}

Bytes encode_table(SegmentId segment, uint32_t offset, const std::vector<TableRow>& rows) {
  Bytes payload;
  ByteWriter out(payload);
  for (const TableRow& row : rows) out.fixed(row);
  out.fixed<TableLength>(kTableFrameBytes + payload.size());
  return encode_entry(segment, offset, EntryKind::kTable, {payload});
}

std::optional<std::vector<TableRow>> decode_table(SegmentId segment, uint32_t offset,
                                                  BytesView bytes) {
  const std::optional<Entry> entry = decode_entry(segment, offset, bytes);
  if (!entry || entry->kind != EntryKind::kTable) return std::nullopt;
  std::vector<TableRow> rows;
  for (ByteReader in(entry->payload); in.rest().size() >= sizeof(TableRow);) {
    rows.push_back(in.fixed<TableRow>());
  }
  return rows;
}

}  // namespace tickrec::recorder
