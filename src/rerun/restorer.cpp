#include "rerun/restorer.hpp"

#include "world/page_hash.hpp"

namespace tickrec::rerun {

Restorer::Restorer(const format::Piece& checkpoint, WorldFile& world)
    : manifest_id_(checkpoint.objects(0)), step_(checkpoint.steps().first()), world_(world) {}

void Restorer::take(const format::Object& object) {
  if (object.id() == manifest_id_) return read_manifest(object.content());
  arrived_.emplace(object.id(), object);
  const auto found = needed_by_.find(object.id());
  if (found == needed_by_.end()) return;
  for (const size_t index : std::set(found->second)) restore_if_complete(index);
}

void Restorer::read_manifest(BytesView content) {
  manifest_ = format::decode_manifest(content);
  if (manifest_->step != step_) {
    fail(Cause::kDamaged, "the checkpoint of step {} is that of step {}", step_, manifest_->step);
  }
  world_.clear(manifest_->world_bytes);
  for (size_t index = 0; index < manifest_->chunks.size(); ++index) {
    for (const auto& object : {manifest_->chunks[index].key, manifest_->chunks[index].delta}) {
      if (object) needed_by_[object->id].insert(index);
    }
  }
  for (size_t index = 0; index < manifest_->chunks.size(); ++index) restore_if_complete(index);
}

void Restorer::restore_if_complete(size_t index) {
  const format::Chunk& chunk = manifest_->chunks[index];
  if (!chunk.key || !arrived_.contains(chunk.key->id)) return;
  if (chunk.delta && !arrived_.contains(chunk.delta->id)) return;

  buffer_.resize(format::chunk_of(world_.bytes(), index).size());
  format::restore_chunk(arrived_.at(chunk.key->id).content(),
                        chunk.delta ? BytesView(arrived_.at(chunk.delta->id).content()) : "",
                        buffer_);
  check_hash(index, buffer_);
  world_.write(index * format::kChunkBytes, buffer_);

  for (const auto& object : {chunk.key, chunk.delta}) {
    if (!object) continue;
    std::set<size_t>& chunks = needed_by_[object->id];
    chunks.erase(index);
    if (!chunks.empty()) continue;
    needed_by_.erase(object->id);
    arrived_.erase(object->id);
  }
}

// The game's process starts from the sum of these hashes, and reads only what the game changes.
void Restorer::check_hash(size_t index, BytesView chunk) const {
  uint64_t sum = 0;
  for (size_t at = 0; at < chunk.size(); at += world::kPageBytes) {
    sum += world::hash_page(&chunk[at], (index * format::kChunkBytes + at) / world::kPageBytes);
  }
  if (sum != manifest_->chunks[index].hash) {
    fail(Cause::kDamaged, "the checkpoint of step {} does not have that step's hash", step_);
  }
}

StateHash Restorer::finish() {
  if (!manifest_ || !needed_by_.empty()) {
    fail(Cause::kDamaged, "the checkpoint of step {} does not name all of its objects", step_);
  }
  for (size_t index = 0; index < manifest_->chunks.size(); ++index) {
    if (manifest_->chunks[index].key) continue;
    buffer_.assign(format::chunk_of(world_.bytes(), index).size(), '\0');
    check_hash(index, buffer_);
  }
  return manifest_->hash();
}

}  // namespace tickrec::rerun
