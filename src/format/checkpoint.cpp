#include "format/checkpoint.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <functional>
#include <unordered_set>

#include "base/limits.hpp"
#include "format/compression.hpp"
#include "format/lines.hpp"

namespace tickrec::format {
namespace {

constexpr uint8_t kVersionWithOneDelta = 1;
constexpr uint8_t kVersion = 2;

__m128i two_words_at(const char* bytes) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes));
}

void xor_into(std::span<char> bytes, std::span<const char> other) {
  size_t at = 0;
  for (; at + 16 <= bytes.size(); at += 16) {
    _mm_storeu_si128(reinterpret_cast<__m128i*>(&bytes[at]),
                     two_words_at(&bytes[at]) ^ two_words_at(&other[at]));
  }
  for (; at < bytes.size(); ++at) bytes[at] ^= other[at];
}

// Only zero has its top bit clear both as it is and negated.
size_t nonzero_words(std::span<const char> bytes) {
  __m128i counts{};
  for (size_t at = 0; at + 16 <= bytes.size(); at += 16) {
    const __m128i words = two_words_at(&bytes[at]);
    counts += _mm_srli_epi64(words | _mm_sub_epi64(__m128i{}, words), 63);
  }
  return counts[0] + counts[1];
}

// How large a delta may be, against a new key. A base's is paid for again by each later base. A
// re-run often has the old key already, so nearly any delta spares it bytes.
size_t most_for_delta(size_t key_size, Piece::Kind kind) {
  return kind == Piece::BASE ? key_size / 2 : key_size * 9 / 10;
}

uint64_t delta_bytes(const Delta& delta) {
  uint64_t bytes = delta.lines.size();
  for (const ObjectRef& earlier : delta.basis.deltas) bytes += earlier.size;
  return bytes;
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
  out.fixed(kVersion);
  out.varint(manifest.step.number());
  out.varint(manifest.world_bytes);
  for (const Chunk& chunk : manifest.chunks) {
    out.fixed(chunk.hash);
    write_ref(out, chunk.key);
    for (const ObjectRef& delta : chunk.deltas) write_ref(out, delta);
    write_ref(out, std::nullopt);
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

// Where zstd finds nothing but the zeroes, dropping those gives as much in a fifth of the time.
// A sample that is mostly zeroes says too little of the rest.
Bytes encode_key(std::span<const char> chunk) {
  const BytesView raw(chunk.data(), chunk.size());
  const std::optional<Bytes> sample = sample_of(raw);
  const size_t kept_bytes = sample ? sizeof(uint64_t) * nonzero_words(*sample) : 0;
  const bool is_random =
      sample && kept_bytes >= sample->size() / 4 && compress(*sample).size() >= kept_bytes;
  // Lines have masks, so with no zeroes they are the larger, and zstd gives up quickly.
  const bool has_zeroes = sample && kept_bytes < sample->size() - sample->size() / 16;
  return is_random && has_zeroes ? encode_plain_lines(chunk) : compress(raw);
}

void restore_key(BytesView content, std::span<char> out) {
  if (!are_lines(content)) return decompress_into(content, out);
  std::ranges::fill(out, '\0');
  apply_lines(content, out);
}

// A chunk with no key begins with lines, which come to the same.
void restore_chunk(std::span<const BytesView> contents, std::span<char> out) {
  if (contents.empty()) return void(std::ranges::fill(out, '\0'));
  restore_key(contents.front(), out);
  for (const BytesView delta : contents.subspan(1)) apply_delta(delta, out);
}

void apply_delta(BytesView delta, std::span<char> chunk) {
  if (are_lines(delta)) return apply_lines(delta, chunk);
  thread_local Bytes difference;
  difference.resize(chunk.size());
  decompress_into(delta, difference);
  xor_into(chunk, difference);
}

void EarlierChunk::restore(const Chunk& chunk, std::span<const BytesView> contents, size_t size) {
  chunk_ = chunk;
  key_.resize(size);
  const size_t keys = chunk.key ? 1 : 0;
  restore_chunk(contents.first(keys), key_);
  if (!chunk.deltas.empty()) latest_ = key_;
  for (const BytesView delta : contents.subspan(keys)) apply_lines(delta, latest_);
}

std::optional<Delta> EarlierChunk::take_delta(std::span<const char> now, Piece::Kind kind) {
  if (!chunk_.key) return std::nullopt;
  xor_into(key_, now);
  size_t words = nonzero_words(key_);
  bool follows = false;
  if (!chunk_.deltas.empty() && chunk_.deltas.size() < kMostDeltas) {
    xor_into(latest_, now);
    const size_t newer_words = nonzero_words(latest_);
    follows = newer_words + newer_words / 4 < words;
    if (follows) words = newer_words;
  }
  if (words > most_for_delta(nonzero_words(now), kind)) return std::nullopt;
  if (!follows) chunk_.deltas.clear();
  return Delta{std::move(chunk_), encode_lines(follows ? latest_ : key_)};
}

// The old key can be made from a new one and the deltas, so a new one would have about two thirds
// of its bytes or more. The old one and the deltas have at most twice that.
bool CheckpointWriter::add_if_small(uint64_t hash, Delta& delta) {
  if (3 * delta_bytes(delta) > delta.basis.key.value().size) return false;
  add_delta(hash, std::move(delta));
  return true;
}

bool CheckpointWriter::add_link(uint64_t hash, Delta& delta) {
  const uint64_t key_bytes = delta.basis.key.value().size;
  if (delta.lines.size() > most_for_delta(key_bytes, Piece::SHORTCUT) ||
      delta_bytes(delta) > 2 * key_bytes)
    return false;
  add_delta(hash, std::move(delta));
  return true;
}

bool CheckpointWriter::add(std::span<const char> bytes, uint64_t hash, std::optional<Delta> delta,
                           Piece::Kind kind) {
  if (is_zeroes({bytes.data(), bytes.size()})) {
    manifest_.chunks.push_back({.hash = hash});
    return false;
  }
  if (delta && add_if_small(hash, *delta)) return true;
  Bytes whole = encode_key(bytes);
  if (delta && delta->lines.size() < most_for_delta(whole.size(), kind) &&
      delta->basis.key->size + delta_bytes(*delta) <= 2 * whole.size()) {
    add_delta(hash, std::move(*delta));
    return true;
  }
  manifest_.chunks.push_back({.hash = hash, .key = store(std::move(whole))});
  return false;
}

void CheckpointWriter::add_delta(uint64_t hash, Delta delta) {
  TICKREC_ASSERT(delta.basis.deltas.size() < kMostDeltas);
  Chunk& chunk = manifest_.chunks.emplace_back(std::move(delta.basis));
  chunk.hash = hash;
  chunk.deltas.push_back(store(std::move(delta.lines)));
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
