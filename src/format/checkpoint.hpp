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

// The content of a key object. Equal chunks give equal keys, which is what lets rooms share them.
Bytes encode_key(std::span<const char> chunk);
// Throws kDamaged.
void restore_key(BytesView content, std::span<char> out);

// Fills `out`, which is chunk_of(world, index), from the contents of that chunk's objects(). Chunks
// can be restored in any order and on any thread, as their objects arrive. Several may name one
// object. Throws kDamaged.
void restore_chunk(std::span<const BytesView> contents, std::span<char> out);
// XORs the content of one delta into its chunk. Throws kDamaged.
void apply_delta(BytesView delta, std::span<char> chunk);

// A chunk, as the objects of an earlier one and the lines that have changed since.
struct Delta {
  Chunk basis;
  Bytes lines;
};

// A chunk of an earlier checkpoint, restored so that deltas can be taken against it.
class EarlierChunk {
 public:
  // `contents` are as for restore_chunk(). Its memory is used again by the next call.
  void restore(const Chunk& chunk, std::span<const BytesView> contents, size_t size);

  std::span<const char> bytes() const { return chunk_.deltas.empty() ? key_ : latest_; }
  // It follows the chunk's own deltas, or replaces them if that is little larger. Nothing if so
  // much has changed that a new key is better for a piece of `kind`. It spoils bytes().
  std::optional<Delta> take_delta(std::span<const char> now, Piece::Kind kind);

 private:
  Chunk chunk_;
  Bytes key_;
  Bytes latest_;
};

// Builds one checkpoint, chunk by chunk, in order.
class CheckpointWriter {
 public:
  CheckpointWriter(Step step, uint64_t world_bytes) : manifest_{step, world_bytes, {}} {}

  // The next chunk is as it was in an earlier checkpoint.
  void reuse(const Chunk& chunk) { manifest_.chunks.push_back(chunk); }
  // The next chunk holds `bytes`. It is stored as `delta` only if that is enough smaller than a new
  // key for a piece of `kind`, and a restore then reads at most twice as much (rule 7). Returns
  // whether it was.
  bool add(std::span<const char> bytes, uint64_t hash, std::optional<Delta> delta = std::nullopt,
           Piece::Kind kind = Piece::BASE);
  // The same, for a delta so small that the chunk's bytes are not needed to tell. Otherwise it
  // returns false, and changes nothing.
  bool add_if_small(uint64_t hash, Delta& delta);
  // The same for a split point, which is read once and must be sent in haste: a restore may then
  // read three times the old key.
  bool add_link(uint64_t hash, Delta& delta);

  // The new objects so far, for a caller that has a better place for them.
  std::vector<Object> take_objects() { return std::exchange(objects_, {}); }

  // The piece names each object once. Those that were taken, or are of earlier checkpoints, do not
  // come with it.
  Packed finish(Piece::Kind kind) &&;

 private:
  void add_delta(uint64_t hash, Delta delta);
  ObjectRef store(Bytes content);

  Manifest manifest_;
  std::vector<Object> objects_;
};

}  // namespace tickrec::format
