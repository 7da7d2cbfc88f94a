#include "rerun/replay/restorer.hpp"

#include <deque>
#include <future>
#include <numeric>

#include "os/thread_pool.hpp"
#include "sdk/capture/page_hash.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::rerun {
namespace {

using namespace std::chrono_literals;

// The thread that fetches can keep no more than this many busy.
constexpr unsigned kMostHelpers = 2;
constexpr size_t kChunksWorthHelp = 32;
constexpr size_t kMostChunksWaiting = 8;

size_t size_of(const format::Manifest& manifest, size_t index) {
  return std::min(format::kChunkBytes, manifest.world_bytes - index * format::kChunkBytes);
}

uint64_t bytes_of(const std::vector<format::ObjectRef>& objects) {
  uint64_t bytes = 0;
  for (const format::ObjectRef& object : objects) bytes += object.size;
  return bytes;
}

}  // namespace

uint64_t hash_chunk(size_t index, BytesView chunk) {
  uint64_t sum = 0;
  for (size_t at = 0; at < chunk.size(); at += capture::kPageBytes) {
    sum += capture::hash_page(&chunk[at], (index * format::kChunkBytes + at) / capture::kPageBytes);
  }
  return sum;
}

// With no threads, or none that is keeping up, work is done on the spot.
class Restorer::Helpers {
 public:
  explicit Helpers(unsigned threads) {
    if (threads > 0) pool_.emplace(threads);
  }

  void run(std::function<void()> work) {
    while (!results_.empty() && results_.front().wait_for(0s) == std::future_status::ready) {
      wait_until_left(results_.size() - 1);
    }
    if (!pool_ || results_.size() == kMostChunksWaiting) return work();
    std::packaged_task<void()> task(std::move(work));
    results_.push_back(task.get_future());
    pool_->run([task = std::move(task)]() mutable { task(); });
  }

  // Throws what the work threw.
  void wait_until_left(size_t count) {
    for (; results_.size() > count; results_.pop_front()) results_.front().get();
  }

 private:
  std::deque<std::future<void>> results_;
  std::optional<os::ThreadPool> pool_;
};

std::vector<size_t> all_chunks(const format::Manifest& manifest) {
  std::vector<size_t> chunks(manifest.chunks.size());
  std::iota(chunks.begin(), chunks.end(), 0);
  return chunks;
}

// A delta that both chunks have cancels out, and one that only the known chunk has undoes itself.
Restorer::Source Restorer::source_of(const format::Manifest& manifest, size_t index,
                                     const KnownWorld& known) {
  const format::Chunk& chunk = manifest.chunks[index];
  Source stored{false, chunk.objects()};
  if (index >= known.chunks.size() || !known.chunks[index] ||
      known.chunks[index]->key != chunk.key ||
      known.file->view().size() < index * format::kChunkBytes + size_of(manifest, index))
    return stored;
  Source derived{true, known.chunks[index]->deltas};
  for (const format::ObjectRef& delta : chunk.deltas) {
    if (const auto both = std::ranges::find(derived.objects, delta);
        both != derived.objects.end()) {
      derived.objects.erase(both);
    } else {
      derived.objects.push_back(delta);
    }
  }
  return bytes_of(derived.objects) < bytes_of(stored.objects) ? derived : stored;
}

Restorer::Restorer(const format::Manifest& manifest, const std::vector<size_t>& chunks,
                   WorldFile* world, const KnownWorld& known)
    : manifest_(manifest),
      world_(world),
      known_(known.file),
      helpers_(std::make_unique<Helpers>(
          chunks.size() < kChunksWorthHelp
              ? 0
              : std::min(kMostHelpers, capture::usable_processors() - 1))) {
  for (const size_t index : chunks) {
    const Source& source = sources_[index] = source_of(manifest, index, known);
    for (const format::ObjectRef& object : source.objects) needed_by_[object.id].insert(index);
    if (source.objects.empty()) restore_if_complete(index);
  }
}

Restorer::~Restorer() = default;

std::vector<protocol::Wanted> Restorer::wanted_for(const format::Manifest& manifest,
                                                   const KnownWorld& known) {
  std::vector<protocol::Wanted> wanted;
  for (const size_t index : all_chunks(manifest)) {
    const Source source = source_of(manifest, index, known);
    for (const format::ObjectRef& object : source.objects)
      wanted.push_back({object.id, object.size});
  }
  return wanted;
}

std::vector<protocol::Wanted> Restorer::wanted() const {
  std::vector<protocol::Wanted> wanted;
  for (const auto& [index, source] : sources_) {
    for (const format::ObjectRef& object : source.objects) {
      if (needed_by_.contains(object.id) && !arrived_.contains(object.id))
        wanted.push_back({object.id, object.size});
    }
  }
  return wanted;
}

void Restorer::take(const format::Object& object) {
  const auto found = needed_by_.find(object.id());
  if (found == needed_by_.end()) return;
  arrived_.emplace(object.id(), object);
  for (const size_t index : std::set(found->second)) restore_if_complete(index);
}

void Restorer::restore_if_complete(size_t index) {
  const std::vector<format::ObjectRef>& named = sources_.at(index).objects;
  const bool is_known = sources_.at(index).is_known;
  std::vector<format::Object> objects;
  for (const format::ObjectRef& object : named) {
    if (!arrived_.contains(object.id)) return;
    objects.push_back(arrived_.at(object.id));
  }
  helpers_->run([=, this] { is_known ? derive(index, objects) : unpack(index, objects); });

  for (const format::ObjectRef& object : named) {
    std::set<size_t>& chunks = needed_by_[object.id];
    chunks.erase(index);
    if (!chunks.empty()) continue;
    needed_by_.erase(object.id);
    arrived_.erase(object.id);
  }
}

// Any thread. The game's process starts from the sum of the chunks' hashes, and hashes only what
// the game changes, so this is the one check of the rest.
void Restorer::unpack(size_t index, const std::vector<format::Object>& objects) const {
  const uint64_t offset = index * format::kChunkBytes;
  thread_local Bytes chunk;
  chunk.resize(size_of(manifest_, index));
  std::vector<BytesView> contents;
  contents.reserve(objects.size());
  for (const format::Object& object : objects) contents.emplace_back(object.content());
  format::restore_chunk(contents, chunk);
  if (hash_chunk(index, chunk) != manifest_.chunks[index].hash) {
    fail(Cause::kDamaged, "the checkpoint of step {} does not have that step's hash",
         manifest_.step);
  }
  if (world_ == nullptr) return;
  const bool has_zeros =
      world_ != known_.get() || is_zeroes(world_->view().substr(offset, chunk.size()));
  if (!objects.empty() || !has_zeros) world_->write(offset, chunk);
}

// Any thread.
void Restorer::derive(size_t index, const std::vector<format::Object>& deltas) {
  const uint64_t offset = index * format::kChunkBytes;
  const bool is_in_place = world_ == known_.get();
  std::span<char> chunk = known_->bytes().subspan(offset, size_of(manifest_, index));
  thread_local Bytes copy;
  if (!is_in_place && !deltas.empty()) chunk = copy.assign(chunk.data(), chunk.size());
  for (const format::Object& delta : deltas) format::apply_delta(delta.content(), chunk);
  const BytesView bytes(chunk.data(), chunk.size());
  if (hash_chunk(index, bytes) != manifest_.chunks[index].hash) {
    const std::scoped_lock lock(mutex_);
    unmatched_.push_back(index);
  } else if (world_ != nullptr && !is_in_place) {
    world_->write(offset, bytes);
  }
}

std::vector<size_t> Restorer::finish() {
  helpers_->wait_until_left(0);
  if (!needed_by_.empty()) {
    fail(Cause::kDamaged, "the checkpoint of step {} does not name all of its objects",
         manifest_.step);
  }
  return std::exchange(unmatched_, {});
}

}  // namespace tickrec::rerun
