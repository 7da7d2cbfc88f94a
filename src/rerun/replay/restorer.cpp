#include "rerun/replay/restorer.hpp"

#include <deque>
#include <future>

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

Restorer::Restorer(const format::Manifest& manifest, const std::vector<size_t>& chunks,
                   WorldFile* world)
    : manifest_(manifest),
      chunks_(chunks),
      world_(world),
      helpers_(std::make_unique<Helpers>(
          chunks.size() < kChunksWorthHelp
              ? 0
              : std::min(kMostHelpers, capture::usable_processors() - 1))) {
  for (const size_t index : chunks) {
    const std::vector<format::ObjectRef> objects = manifest.chunks[index].objects();
    for (const format::ObjectRef& object : objects) needed_by_[object.id].insert(index);
    if (objects.empty()) helpers_->run([this, index] { unpack(index, {}); });
  }
}

Restorer::~Restorer() = default;

std::vector<protocol::Wanted> Restorer::wanted() const {
  std::vector<protocol::Wanted> wanted;
  for (const size_t index : chunks_) {
    for (const format::ObjectRef& object : manifest_.chunks[index].objects()) {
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
  const std::vector<format::ObjectRef> named = manifest_.chunks[index].objects();
  std::vector<format::Object> objects;
  for (const format::ObjectRef& object : named) {
    if (!arrived_.contains(object.id)) return;
    objects.push_back(arrived_.at(object.id));
  }
  helpers_->run([=, this] { unpack(index, objects); });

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
  chunk.resize(std::min(format::kChunkBytes, manifest_.world_bytes - offset));
  std::vector<BytesView> contents;
  contents.reserve(objects.size());
  for (const format::Object& object : objects) contents.emplace_back(object.content());
  format::restore_chunk(contents, chunk);
  if (hash_chunk(index, chunk) != manifest_.chunks[index].hash) {
    fail(Cause::kDamaged, "the checkpoint of step {} does not have that step's hash",
         manifest_.step);
  }
  if (world_ != nullptr && !objects.empty()) world_->write(offset, chunk);
}

void Restorer::finish() {
  helpers_->wait_until_left(0);
  if (!needed_by_.empty()) {
    fail(Cause::kDamaged, "the checkpoint of step {} does not name all of its objects",
         manifest_.step);
  }
}

}  // namespace tickrec::rerun
