#include "format/checkpoint.hpp"

#include <gmock/gmock.h>
#include <xxhash.h>

#include <map>
#include <random>

#include "format/compression.hpp"
#include "format/lines.hpp"

namespace tickrec::format {
namespace {

class CheckpointTest : public testing::Test {
 protected:
  void randomise(size_t at, size_t size) { std::generate_n(&world_[at], size, std::ref(random_)); }

  // Builds on `earlier`, as an uplink does, and keeps the objects.
  Packed save(const Manifest* earlier = nullptr) {
    CheckpointWriter writer(Step(7), world_.size());
    for (size_t index = 0; index < chunk_count(world_.size()); ++index) {
      const std::span<char> bytes = chunk_of(std::span(world_), index);
      const uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
      const Chunk* before = earlier != nullptr ? &earlier->chunks[index] : nullptr;
      if (before != nullptr && before->hash == hash) {
        writer.reuse(*before);
      } else if (before != nullptr && before->key) {
        EarlierChunk chunk;
        chunk.restore(*before, contents(*before), bytes.size());
        writer.add(bytes, hash, chunk.take_delta(bytes, kind_), kind_);
      } else {
        writer.add(bytes, hash);
      }
    }
    Packed packed = std::move(writer).finish(Piece::BASE);
    for (const Object& object : packed.objects) objects_[object.id()] = object.content();
    return packed;
  }

  static Manifest manifest_of(const Packed& packed) {
    return decode_manifest(packed.objects.at(0).content());
  }

  std::vector<BytesView> contents(const Chunk& chunk) {
    std::vector<BytesView> all;
    for (const ObjectRef& object : chunk.objects()) all.emplace_back(objects_.at(object.id));
    return all;
  }

  Bytes restore(const Manifest& manifest) {
    Bytes world(manifest.world_bytes, 'x');
    for (size_t index = manifest.chunks.size(); index-- > 0;) {
      restore_chunk(contents(manifest.chunks[index]), chunk_of(std::span(world), index));
    }
    return world;
  }

  Piece::Kind kind_ = Piece::BASE;
  std::mt19937_64 random_{1};
  Bytes world_ = Bytes(3 * kChunkBytes + 4099, '\0');
  std::map<ObjectId, Bytes> objects_;
};

TEST_F(CheckpointTest, ZeroesTakeNoObjectAndEqualChunksShareOne) {
  world_[5] = world_[2 * kChunkBytes + 5] = 1;
  const Packed packed = save();
  EXPECT_EQ(packed.piece.objects_size(), 2);
  EXPECT_EQ(packed.piece.objects(0), packed.objects.at(0).id().bytes());
  EXPECT_EQ(packed.piece.bytes(), packed.objects.at(0).size() + packed.objects.at(1).size());
  EXPECT_TRUE(restore(manifest_of(packed)) == world_);
}

TEST_F(CheckpointTest, ASmallChangeIsASmallDelta) {
  randomise(0, world_.size());
  const Manifest first = manifest_of(save());
  randomise(kChunkBytes + 100, 50);
  const Packed second = save(&first);
  ASSERT_EQ(second.objects.size(), 2U);
  EXPECT_LT(second.objects[1].size(), 200U);
  EXPECT_EQ(second.piece.objects_size(), 6);
  EXPECT_TRUE(restore(manifest_of(second)) == world_);
}

TEST_F(CheckpointTest, ADeltaFollowsThoseOfOtherLinesAndReplacesThoseOfItsOwn) {
  randomise(0, world_.size());
  Manifest manifest = manifest_of(save());
  const auto deltas_after_change = [&](size_t at) {
    randomise(at, 64);
    manifest = manifest_of(save(&manifest));
    EXPECT_TRUE(restore(manifest) == world_);
    return manifest.chunks[0].deltas.size();
  };
  EXPECT_EQ(deltas_after_change(0), 1U);
  for (size_t line = 0; line < kMostDeltas; ++line)
    EXPECT_EQ(deltas_after_change(64 * line), line + 1);
  EXPECT_EQ(deltas_after_change(64 * kMostDeltas), 1U);
}

TEST_F(CheckpointTest, ARestoreNeverReadsMoreThanTwiceAFullCheckpoint) {
  randomise(0, world_.size());
  Manifest manifest = manifest_of(save());
  for (int round = 0; round < 400; ++round) {
    if (round == 100) kind_ = Piece::SHORTCUT;
    const size_t at = random_() % world_.size();
    const size_t size = std::min<size_t>(random_() >> (45 + random_() % 12), world_.size() - at);
    if (round % 2 == 0) randomise(at, size);
    if (round % 2 == 1) std::fill_n(&world_[at], size, round % 4 == 1 ? 0 : 'a');

    const Packed packed = save(&manifest);
    manifest = manifest_of(packed);
    ASSERT_TRUE(restore(manifest) == world_) << round;
    ASSERT_LE(packed.piece.bytes(), 2 * save().piece.bytes()) << round;
  }
}

TEST_F(CheckpointTest, AManifestKeepsSeveralDeltasWithOrWithoutAKey) {
  randomise(0, kChunkBytes);
  Manifest manifest = manifest_of(save());
  const ObjectRef object = *manifest.chunks[0].key;
  manifest.chunks[0].deltas.assign(kMostDeltas, object);
  manifest.chunks[2].deltas = {object};
  EXPECT_TRUE(decode_manifest(encode_manifest(manifest)) == manifest);
  manifest.chunks[0].deltas.push_back(object);
  EXPECT_THROW(decode_manifest(encode_manifest(manifest)), Error);
}

TEST(Manifests, OfTheFirstVersionAreStillRead) {
  const ObjectRef key{object_id("key"), 3};
  const Bytes hash(sizeof(uint64_t), '\0');
  Bytes content = "\x01\x07";
  ByteWriter(content).varint(2 * kChunkBytes);
  content += hash + '\x03' + key.id.bytes() + '\0' + hash + '\0';
  EXPECT_TRUE(decode_manifest(content) == (Manifest{Step(7), 2 * kChunkBytes, {{.key = key}, {}}}));
}

TEST_F(CheckpointTest, ACutOrPaddedManifestIsDamaged) {
  randomise(0, kChunkBytes);
  const Bytes whole = save().objects.at(0).content();
  const auto damaged = testing::Throws<Error>(testing::Property(&Error::cause, Cause::kDamaged));
  for (size_t size = 0; size < whole.size(); ++size) {
    EXPECT_THAT([&] { decode_manifest(whole.substr(0, size)); }, damaged);
  }
  EXPECT_THAT([&] { decode_manifest(whole + "x"); }, damaged);
}

TEST_F(CheckpointTest, AnObjectOfTheWrongSizeIsDamaged) {
  world_.back() = 1;
  const Manifest manifest = manifest_of(save());
  EXPECT_THROW(restore_chunk(contents(manifest.chunks[3]), chunk_of(std::span(world_), 0)), Error);
}

TEST(Keys, DropZeroesWhereZstdFindsNothingElse) {
  std::mt19937_64 random(1);
  const auto chunk_of_words = [](const auto& word_at) {
    Bytes chunk;
    for (size_t at = 0; at < kChunkBytes / 8; ++at) ByteWriter(chunk).fixed<uint64_t>(word_at(at));
    return chunk;
  };
  const Bytes sparse = chunk_of_words([&](size_t at) { return at % 8 < 4 ? random() : 0; });
  const Bytes dense = chunk_of_words([&](size_t /*at*/) { return random(); });
  const Bytes orderly = chunk_of_words([](size_t at) { return at % 8 < 4 ? at % 1000 : 0; });
  Bytes repeated;
  while (repeated.size() < kChunkBytes) repeated += sparse.substr(0, 16384);
  for (const Bytes& chunk : {sparse, dense, orderly, repeated}) {
    const Bytes key = encode_key(chunk);
    EXPECT_EQ(are_lines(key), chunk == sparse);
    EXPECT_LE(key.size(), compress(chunk).size() * 103 / 100);
    Bytes restored(kChunkBytes, 'x');
    restore_key(key, restored);
    EXPECT_TRUE(restored == chunk);
  }
}

}  // namespace
}  // namespace tickrec::format
