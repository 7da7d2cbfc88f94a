#include "rerun/replay/pager.hpp"

namespace tickrec::rerun {
namespace {

// Each chunk that the game asks for costs it a round trip. Past either of these, one large fetch is
// likely to cost less.
constexpr size_t kMostAsks = 16;
constexpr os::Duration kLongestWait = std::chrono::milliseconds(100);

}  // namespace

Pager::Pager(Recording& recording, format::Manifest manifest, WorldFile& world,
             const Objects& likely, Options options)
    : recording_(recording),
      manifest_(std::move(manifest)),
      world_(world),
      options_(std::move(options)),
      is_restored_(manifest_.chunks.size()) {
  std::vector<size_t> chunks;
  for (size_t index = 0; index < manifest_.chunks.size(); ++index) {
    const std::vector<format::ObjectRef> objects = manifest_.chunks[index].objects();
    const bool has_header = index == 0;
    if (has_header || objects.empty() || likely.contains(objects.back().id))
      chunks.push_back(index);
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
    restore_the_rest(&world_);
  } else if (!is_restored_[chunk]) {
    run_length_ = chunk == run_end_ ? 3 * run_length_ : 1;
    run_end_ = std::min(chunk + run_length_, is_restored_.size());
    std::vector<size_t> run = absent();
    std::erase_if(run, [&](size_t other) { return other < chunk || other >= run_end_; });
    restore(run, &world_);
  }
  kept_waiting_ += std::chrono::steady_clock::now() - began;
  return absent().empty();
}

void Pager::check_the_rest() {
  if (std::exchange(options_.checks_the_rest, false)) restore_the_rest(nullptr);
}

void Pager::restore_the_rest(WorldFile* world) {
  const std::vector<size_t> rest = absent();
  if (options_.remake && 2 * rest.size() > is_restored_.size())
    remade_ = std::exchange(options_.remake, nullptr)();
  restore(rest, world);
  if (world != nullptr) remade_ = {};
}

void Pager::restore(const std::vector<size_t>& chunks, WorldFile* world, const Objects& fetched) {
  Restorer restorer(manifest_, chunks, world, remade_);
  for (const auto& [id, object] : fetched) restorer.take(object);
  const auto take = [&](const format::Object& object) { restorer.take(object); };
  if (!recording_.fetch(restorer.wanted(), take, options_.patience).empty()) throw Failed();
  if (const std::vector<size_t> unmatched = restorer.finish(); !unmatched.empty()) {
    remade_ = {};
    restore(unmatched, world);
  }
  for (const size_t index : chunks) is_restored_[index] = world != nullptr;
}

}  // namespace tickrec::rerun
