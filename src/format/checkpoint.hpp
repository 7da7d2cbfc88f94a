#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/step_record.hpp"
#include "format/records.hpp"

// A checkpoint is a manifest and the objects that it names: docs/formats/checkpoint.md.
namespace tickrec::format {

constexpr size_t kChunkBytes = 256 * 1024;

constexpr size_t chunk_count(size_t world_bytes) {
  return (world_bytes + kChunkBytes - 1) / kChunkBytes;
}
// The bytes of chunk `index`. Only the last chunk can be short.
template <typename Char>
std::span<Char> chunk_of(std::span<Char> world, size_t index) {
  const std::span<Char> rest = world.subspan(index * kChunkBytes);
  return rest.first(std::min(kChunkBytes, rest.size()));
}

struct ObjectRef {
  ObjectId id;
  uint32_t size = 0;

  bool operator==(const ObjectRef&) const = default;
};

constexpr size_t kMostDeltas = 16;

// Its bytes are the XOR of its key, or else zeroes, and each of its deltas.
struct Chunk {
  uint64_t hash = 0;              // Its pages' part of the state hash.
  std::optional<ObjectRef> key;   // This or an earlier version of the chunk, compressed.
  std::vector<ObjectRef> deltas;  // What has changed since, the oldest first.

  // The key, and then the deltas. A chunk of zeroes has none.
  std::vector<ObjectRef> objects() const;
  bool operator==(const Chunk&) const = default;
};

struct Manifest {
  Step step;
  uint64_t world_bytes = 0;
  std::vector<Chunk> chunks;  // One for each of chunk_count(world_bytes).

  // Equal to the logged hash of `step`.
  StateHash hash() const;
  bool operator==(const Manifest&) const = default;
};

Bytes encode_manifest(const Manifest& manifest);
// A checkpoint's manifest is the first object of its piece. Throws kDamaged.
Manifest decode_manifest(BytesView content);

// Fills `out`, which is chunk_of(world, index), from the contents of that chunk's objects(). Chunks
// can be restored in any order and on any thread, as their objects arrive. Several may name one
// object. Throws kDamaged.
void restore_chunk(std::span<const BytesView> contents, std::span<char> out);
// XORs the content of one delta into its chunk. Throws kDamaged.
void apply_delta(BytesView delta, std::span<char> chunk);

// Builds one checkpoint, chunk by chunk, in order.
class CheckpointWriter {
 public:
  // An earlier version of a chunk, to take a delta against.
  struct Key {
    ObjectRef object;
    Bytes content;
  };

  CheckpointWriter(Step step, uint64_t world_bytes) : manifest_{step, world_bytes, {}} {}

  // The next chunk is as it was in an earlier checkpoint.
  void reuse(const Chunk& chunk) { manifest_.chunks.push_back(chunk); }
  // The next chunk holds `bytes`. It becomes a delta against `key` only if the delta is under half
  // the size of a new key, and a restore then reads at most twice as much. Returns whether it did.
  bool add(std::span<const char> bytes, uint64_t hash, const Key* key = nullptr);

  // The new objects so far, for a caller that has a better place for them.
  std::vector<Object> take_objects() { return std::exchange(objects_, {}); }

  // The piece names each object once. Those that were taken, or are of earlier checkpoints, do not
  // come with it.
  Packed finish(Piece::Kind kind) &&;

 private:
  ObjectRef store(Bytes content);

  Manifest manifest_;
  std::vector<Object> objects_;
};

}  // namespace tickrec::format
