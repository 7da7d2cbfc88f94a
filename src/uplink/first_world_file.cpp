#include "uplink/first_world_file.hpp"

#include "format/checkpoint.hpp"
#include "uplink/unsent_file.hpp"

namespace tickrec::uplink {
namespace {

constexpr size_t kHeadBytes = 2 * sizeof(uint64_t);

Bytes head_of(BytesView chunk, uint64_t hash) {
  Bytes head;
  ByteWriter(head).fixed(hash);
  ByteWriter(head).fixed(checksum_of(head, chunk));
  return head;
}

}  // namespace

void write_first_world(shared_memory::RoomFeed& room, os::File& file) {
  uint64_t at = 0;
  room.read_first_world([&](BytesView chunk, uint64_t hash) {
    file.write(at, head_of(chunk, hash));
    file.write(at + kHeadBytes, chunk);
    at += kHeadBytes + chunk.size();
  });
}

std::optional<format::Packed> pack_first_world(os::File& file,
                                               const shared_memory::SessionStart& start) {
  format::CheckpointWriter writer(start.first_step, start.world_bytes);
  for (uint64_t at = 0, left = start.world_bytes; left > 0;) {
    const uint64_t size = std::min<uint64_t>(left, format::kChunkBytes);
    const Bytes record = file.read(at, kHeadBytes + size);
    if (record.size() < kHeadBytes + size) return std::nullopt;
    const BytesView chunk = BytesView(record).substr(kHeadBytes);
    const auto hash = ByteReader(record).fixed<uint64_t>();
    if (!record.starts_with(head_of(chunk, hash))) return std::nullopt;
    writer.add(chunk, hash);
    at += record.size();
    left -= size;
  }
  return std::move(writer).finish(format::Piece::BASE);
}

}  // namespace tickrec::uplink
