#include "format/checkpoint.hpp"

#include <algorithm>
#include <functional>
#include <unordered_set>

#include "base/limits.hpp"
#include "format/compression.hpp"
#include "format/lines.hpp"

namespace tickrec::format {
namespace {

// The first is still written where it will do, so that older workers can read it.
constexpr uint8_t kVersionWithOneDelta = 1;
constexpr uint8_t kVersion = 2;

void xor_into(std::span<char> bytes, std::span<const char> other) {
  size_t at = 0;
  for (; at + 8 <= bytes.size(); at += 8) {
    uint64_t word = 0, mask = 0;
    std::memcpy(&word, &bytes[at], 8);
    std::memcpy(&mask, &other[at], 8);
    word ^= mask;
    std::memcpy(&bytes[at], &word, 8);
  }
  for (; at < bytes.size(); ++at) bytes[at] ^= other[at];
}

size_t nonzero_words(std::span<const char> bytes) {
  size_t count = 0;
  for (size_t at = 0; at + 8 <= bytes.size(); at += 8) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[at], 8);
    count += word != 0 ? 1 : 0;
  }
  return count;
}

// Nothing if so much has changed that a delta is not worth trying.
std::optional<Bytes> make_delta(std::span<const char> bytes, BytesView key) {
  Bytes difference(bytes.size(), '\0');
  decompress_into(key, difference);
  xor_into(difference, bytes);
  if (nonzero_words(difference) > nonzero_words(bytes) / 2) return std::nullopt;
  return compress(difference);
}

void write_ref(ByteWriter& out, const std::optional<ObjectRef>& object) {
  out.varint(object ? object->size : 0);
  if (object) out.raw(object->id.view());
}

std::optional<ObjectRef> read_ref(ByteReader& in) {
  const uint64_t size = in.varint();
  if (size == 0) return std::nullopt;
  if (size > limits::kObjectBytes) fail(Cause::kDamaged, "a checkpoint names too large an object");
  return ObjectRef{ObjectId(in.raw(ObjectId::kSize)), static_cast<uint32_t>(size)};
}

}  // namespace

std::vector<ObjectRef> Chunk::objects() const {
  std::vector<ObjectRef> all = deltas;
  if (key) all.insert(all.begin(), *key);
  return all;
}

StateHash Manifest::hash() const {
  uint64_t sum = 0;
  for (const Chunk& chunk : chunks) sum += chunk.hash;
  return StateHash{sum};
}

Bytes encode_manifest(const Manifest& manifest) {
  Bytes content;
  ByteWriter out(content);
  const bool fits_first = std::ranges::all_of(manifest.chunks, [](const Chunk& chunk) {
    return chunk.deltas.size() <= (chunk.key ? 1 : 0);
  });
  out.fixed(fits_first ? kVersionWithOneDelta : kVersion);
  out.varint(manifest.step.number());
  out.varint(manifest.world_bytes);
  for (const Chunk& chunk : manifest.chunks) {
    out.fixed(chunk.hash);
    write_ref(out, chunk.key);
    for (const ObjectRef& delta : chunk.deltas) write_ref(out, delta);
    if (!fits_first || (chunk.key && chunk.deltas.empty())) write_ref(out, std::nullopt);
  }
  return content;
}

Manifest decode_manifest(BytesView content) {
  ByteReader in(content);
  const auto version = in.fixed<uint8_t>();
  if (version != kVersionWithOneDelta && version != kVersion) {
    fail(Cause::kDamaged, "this checkpoint has format {}, and this tickrec reads {}; upgrade it",
         version, kVersion);
  }
  Manifest manifest{.step = Step(in.varint()), .world_bytes = in.varint()};
  if (manifest.world_bytes > limits::kWorldBytes) {
    fail(Cause::kDamaged, "a checkpoint claims a world of {} bytes", manifest.world_bytes);
  }
  manifest.chunks.resize(chunk_count(manifest.world_bytes));
  for (Chunk& chunk : manifest.chunks) {
    chunk.hash = in.fixed<uint64_t>();
    chunk.key = read_ref(in);
    while (version == kVersion || (chunk.key && chunk.deltas.empty())) {
      const std::optional<ObjectRef> delta = read_ref(in);
      if (!delta) break;
      if (chunk.deltas.size() == kMostDeltas)
        fail(Cause::kDamaged, "a checkpoint has a chunk with too many deltas");
      chunk.deltas.push_back(*delta);
    }
  }
  if (!in.done()) fail(Cause::kDamaged, "a checkpoint lists more chunks than its world has");
  return manifest;
}

void restore_chunk(std::span<const BytesView> contents, std::span<char> out) {
  if (contents.empty() || are_lines(contents.front())) {
    std::ranges::fill(out, '\0');
  } else {
    decompress_into(contents.front(), out);
    contents = contents.subspan(1);
  }
  for (const BytesView delta : contents) apply_delta(delta, out);
}

void apply_delta(BytesView delta, std::span<char> chunk) {
  if (are_lines(delta)) return apply_lines(delta, chunk);
  thread_local Bytes difference;
  difference.resize(chunk.size());
  decompress_into(delta, difference);
  xor_into(chunk, difference);
}

bool CheckpointWriter::add(std::span<const char> bytes, uint64_t hash, const Key* key) {
  Chunk& chunk = manifest_.chunks.emplace_back(Chunk{.hash = hash});
  if (is_zeroes({bytes.data(), bytes.size()})) return false;

  Bytes whole = compress({bytes.data(), bytes.size()});
  std::optional<Bytes> delta = key ? make_delta(bytes, key->content) : std::nullopt;
  if (delta && 2 * delta->size() < whole.size() &&
      key->object.size + delta->size() <= 2 * whole.size()) {
    chunk.key = key->object;
    chunk.deltas = {store(std::move(*delta))};
  } else {
    chunk.key = store(std::move(whole));
  }
  return !chunk.deltas.empty();
}

ObjectRef CheckpointWriter::store(Bytes content) {
  const Object& object = objects_.emplace_back(std::move(content));
  return {object.id(), static_cast<uint32_t>(object.size())};
}

Packed CheckpointWriter::finish(Piece::Kind kind) && {
  TICKREC_ASSERT(manifest_.chunks.size() == chunk_count(manifest_.world_bytes));
  Packed packed =
      pack(kind, {manifest_.step, manifest_.step}, {Object(encode_manifest(manifest_))});

  std::unordered_set<ObjectId> named;
  for (const Chunk& chunk : manifest_.chunks) {
    for (const ObjectRef& object : chunk.objects()) {
      if (!named.insert(object.id).second) continue;
      packed.piece.add_objects(object.id.bytes());
      packed.piece.set_bytes(packed.piece.bytes() + object.size);
    }
  }
  for (const Object& object : objects_) {
    if (named.erase(object.id()) != 0) packed.objects.push_back(object);
  }
  return packed;
}

}  // namespace tickrec::format
