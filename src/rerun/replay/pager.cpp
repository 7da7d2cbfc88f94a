#include "rerun/replay/pager.hpp"

#include "rerun/replay/restorer.hpp"

namespace tickrec::rerun {
namespace {

// Each chunk that the game asks for costs it a round trip. Past either of these, one large fetch is
// likely to cost less.
constexpr size_t kMostAsks = 16;
constexpr os::Duration kLongestWait = std::chrono::milliseconds(100);

}  // namespace

Pager::Pager(Recording& recording, format::Manifest manifest, WorldFile& world,
             const Objects& likely)
    : recording_(recording),
      manifest_(std::move(manifest)),
      world_(world),
      is_restored_(manifest_.chunks.size()) {
  std::vector<size_t> chunks;
  for (size_t index = 0; index < manifest_.chunks.size(); ++index) {
    const format::Chunk& chunk = manifest_.chunks[index];
    const auto newest = chunk.deltas.empty() ? chunk.key : chunk.deltas.back();
    const bool has_header = index == 0;
    if (has_header || !newest || likely.contains(newest->id)) chunks.push_back(index);
  }
  restore(chunks, &world_, likely);
}

std::vector<size_t> Pager::absent() const {
  std::vector<size_t> chunks;
  for (size_t index = 0; index < is_restored_.size(); ++index) {
    if (!is_restored_[index]) chunks.push_back(index);
  }
  return chunks;
}

bool Pager::supply(size_t chunk) {
  const os::Time began = std::chrono::steady_clock::now();
  if (++times_asked_ > kMostAsks || kept_waiting_ > kLongestWait || chunk >= is_restored_.size()) {
    restore(absent(), &world_);
  } else if (!is_restored_[chunk]) {
    restore({chunk}, &world_);
  }
  kept_waiting_ += std::chrono::steady_clock::now() - began;
  return absent().empty();
}

void Pager::check_the_rest() {
  if (!std::exchange(has_checked_, true)) restore(absent(), nullptr);
}

void Pager::restore(const std::vector<size_t>& chunks, WorldFile* world, const Objects& fetched) {
  Restorer restorer(manifest_, chunks, world);
  for (const auto& [id, object] : fetched) restorer.take(object);
  const auto take = [&](const format::Object& object) { restorer.take(object); };
  if (!recording_.fetch(restorer.wanted(), take, {}).empty()) throw Failed();
  restorer.finish();
  for (const size_t index : chunks) is_restored_[index] = world != nullptr;
}

}  // namespace tickrec::rerun
