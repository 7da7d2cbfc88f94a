#include "rerun/restorer.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "rerun/cores.hpp"

namespace tickrec::rerun {
namespace {

constexpr size_t kMostUnpacking = 32;
constexpr unsigned kMostThreads = 3;  // They keep up with one thread that fetches.

// Null if there are none.
boost::asio::thread_pool* other_cores() {
  static const unsigned count = std::min(usable_cores() - 1, kMostThreads);
  if (count == 0) return nullptr;
  static boost::asio::thread_pool pool(count);
  return &pool;
}

}  // namespace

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

  unpack(index, arrived_.at(chunk.key->id),
         chunk.delta ? std::optional(arrived_.at(chunk.delta->id)) : std::nullopt);
  for (const auto& object : {chunk.key, chunk.delta}) {
    if (!object) continue;
    std::set<size_t>& chunks = needed_by_[object->id];
    chunks.erase(index);
    if (!chunks.empty()) continue;
    needed_by_.erase(object->id);
    arrived_.erase(object->id);
  }
}

void Restorer::unpack(size_t index, const format::Object& key,
                      const std::optional<format::Object>& delta) {
  std::packaged_task<void()> task([&world = world_, index, key, delta] {
    thread_local Bytes buffer;
    buffer.resize(format::chunk_of(world.bytes(), index).size());
    format::restore_chunk(key.content(), delta ? BytesView(delta->content()) : "", buffer);
    world.write(index * format::kChunkBytes, buffer);
  });
  unpacking_.push_back(task.get_future());
  if (boost::asio::thread_pool* const pool = other_cores()) {
    boost::asio::post(*pool, std::move(task));
  } else {
    task();
  }
  wait_until_unpacking(kMostUnpacking);
}

void Restorer::wait_until_unpacking(size_t most) {
  while (unpacking_.size() > most) {
    std::future<void> oldest = std::move(unpacking_.front());
    unpacking_.pop_front();
    oldest.get();
  }
}

Restorer::~Restorer() {
  for (const std::future<void>& chunk : unpacking_) chunk.wait();
}

StateHash Restorer::finish() {
  wait_until_unpacking(0);
  if (!manifest_ || !needed_by_.empty()) {
    fail(Cause::kDamaged, "the checkpoint of step {} does not name all of its objects", step_);
  }
  return manifest_->hash();
}

}  // namespace tickrec::rerun
