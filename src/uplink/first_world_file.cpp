#include "uplink/first_world_file.hpp"

#include <utility>

#include "base/limits.hpp"
#include "format/checkpoint.hpp"
#include "uplink/unsent_file.hpp"

namespace tickrec::uplink {
namespace {

constexpr size_t kHeadBytes = 2 * sizeof(uint64_t);
// Linux caches an aligned write of this size in one large piece, which is far cheaper to get and to
// free than its pages (journal/short-rooms.md).
constexpr size_t kWriteBytes = 512 * limits::kKiB;

Bytes head_of(BytesView chunk, uint64_t hash) {
  Bytes head;
  ByteWriter(head).fixed(hash);
  ByteWriter(head).fixed(checksum_of(head, chunk));
  return head;
}

}  // namespace

void write_first_world(const ReadWorld& read_world, os::File& file) {
  uint64_t at = 0;
  Bytes waiting;
  waiting.reserve(kWriteBytes + kHeadBytes + format::kChunkBytes);
  read_world([&](BytesView chunk, uint64_t hash) {
    waiting.append(head_of(chunk, hash)).append(chunk);
    if (waiting.size() < kWriteBytes) return;
    file.write(std::exchange(at, at + kWriteBytes), BytesView(waiting).substr(0, kWriteBytes));
    waiting.erase(0, kWriteBytes);
  });
  file.write(at, waiting);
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
