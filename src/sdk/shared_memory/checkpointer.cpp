#include "sdk/shared_memory/checkpointer.hpp"

#include <algorithm>

#include "base/window_times.hpp"
#include "format/lines.hpp"

namespace tickrec::shared_memory {
namespace {

using namespace std::chrono_literals;

static_assert(format::kChunkBytes == capture::kBlockBytes);

// On top of the uplink's own. Against one scanner, this gets a tenth of a processor.
constexpr int kNiceness = 2;
// Costly checkpoints come up to this many times less often, to stay under 0.5% of a processor.
constexpr uint64_t kMostStretch = 4;
constexpr int kRestPerCopyTime = 200;
// A press in this room ends the pause, and should not wait long for that to be seen.
constexpr capture::Duration kPausedLookInterval = 10ms;

// A room uses only what it writes. At the limit, one that rewrites all of 100 MB every 7 s has
// shortcuts for its last 35 s.
capture::Mirror::Limits mirror_limits(const SessionStart& start) {
  return {.steps = uint64_t{kWindowWithMarginSeconds} * start.steps_per_second,
          .undo_bytes = 96 * limits::kMiB,
          .undo_worlds = 2,
          .most_undo_bytes = 384 * limits::kMiB};
}

}  // namespace

Checkpointer::Checkpointer(Shared& shared, const SessionStart& start)
    : shared_(shared),
      start_(start),
      mirror_(shared.transfer, shared.transfer_space(), mirror_limits(start)) {
  copy();
  thread_ = capture::start_background_thread("tickrec-mirror", kNiceness,
                                             [this](const std::stop_token& stop) { run(stop); });
  urgent_thread_ = capture::start_thread("tickrec-urgent",
                                         [this](const std::stop_token& stop) { run_urgent(stop); });
}

// The first thread may be waiting for the second.
Checkpointer::~Checkpointer() {
  is_closing_ = true;
  put_off_base(false);
  thread_.request_stop();
  shared_.checkpoint_wanted.ring();
  thread_.join();
  urgent_thread_.request_stop();
  urgent_bell_.ring();
}

std::vector<Step> Checkpointer::steps() const {
  const std::lock_guard lock(mutex_);
  std::vector<Step> steps;
  steps.reserve(chunk_hashes_.size());
  for (const auto& [step, hashes] : chunk_hashes_) steps.push_back(step);
  return steps;
}

std::optional<uint64_t> Checkpointer::changed_bytes(Step from, Step to) const {
  const std::lock_guard lock(mutex_);
  if (from > to || !chunk_hashes_.contains(from) || !chunk_hashes_.contains(to))
    return std::nullopt;
  return std::min<uint64_t>(changed_bytes_.at(to) - changed_bytes_.at(from), world_bytes_);
}

void Checkpointer::confirm_base(Step step) {
  if (after_base_.exchange(step + 1) == step + 1) return;
  mirror_.give_back_world();
  shared_.checkpoint_wanted.ring();
}

void Checkpointer::want_checkpoint() {
  if (!wanted_.exchange(true)) shared_.checkpoint_wanted.ring();
}

bool Checkpointer::read(Step step, const RoomFeed::TakeChunk& take) {
  if (shared_.transfer.is_lending) return false;  // Its base is made before the room steps.
  Bytes bytes;
  for (size_t index = 0;; ++index) {
    std::shared_lock reading(mirror_mutex_);
    if (std::ranges::count(mirror_.steps(), step) == 0) return false;
    const std::span<const uint64_t> hashes = mirror_.block_hashes(step);
    if (index == hashes.size()) return true;
    const uint64_t hash = hashes[index];
    bytes.resize(
        std::min(format::kChunkBytes, mirror_.world_bytes(step) - index * format::kChunkBytes));
    if (!mirror_.has_whole_block(step, index)) std::memset(bytes.data(), 0, bytes.size());
    if (!mirror_.read_block(step, index, bytes)) return false;
    reading.unlock();
    take(bytes, hash);
  }
}

Checkpointer::Packing Checkpointer::pack(format::Piece::Kind kind, Step step,
                                         const std::optional<format::Piece>& earlier,
                                         const RoomFeed::ObjectStore& store) {
  Earlier basis;
  if (earlier) {
    basis.step = Step(earlier->steps().first());
    basis.is_a_shortcut = earlier->kind() == format::Piece::SHORTCUT;
    basis.chunks = format::decode_manifest(store.find(ObjectId(earlier->objects(0)))()).chunks;
  }

  std::unique_lock lock(mutex_);
  // If it has left memory, the job will say so.
  if (const auto found = chunk_hashes_.find(step); found != chunk_hashes_.end()) {
    for (size_t index = 0; index < std::min(basis.chunks.size(), found->second.size()); ++index) {
      const format::Chunk& chunk = basis.chunks[index];
      if (!chunk.key || chunk.hash == found->second.at(index)) continue;
      if (kind == format::Piece::SHORTCUT && has_outgrown(index, basis.step, step)) continue;
      for (const format::ObjectRef& object : chunk.objects())
        basis.readers[index].push_back(store.find(object.id));
    }
  }
  lock.unlock();
  const bool urgent = kind == format::Piece::SHORTCUT || shared_.transfer.is_lending;
  const auto queue = std::make_shared<ObjectQueue>();
  Job job{std::make_unique<ObjectQueue::Writer>(queue)};
  job.task = std::packaged_task(
      [this, kind, step, urgent, basis = std::move(basis), &objects = *job.objects] {
        return encode(kind, step, basis, urgent, objects);
      });
  return {queue, submit(std::move(job), urgent)};
}

bool Checkpointer::has_outgrown(size_t index, Step base, Step step) const {
  const auto found = outgrown_.find(index);
  return found != outgrown_.end() && found->second.base == base && found->second.since <= step;
}

std::future<format::Packed> Checkpointer::submit(Job job, bool urgent) {
  std::future<format::Packed> packed = job.task.get_future();
  {
    const std::lock_guard lock(mutex_);
    (urgent ? urgent_jobs_ : jobs_).push_back(std::move(job));
  }
  (urgent ? urgent_bell_ : shared_.checkpoint_wanted).ring();
  return packed;
}

void Checkpointer::run(const std::stop_token& stop) {
  for (;;) {
    const uint32_t rung = shared_.checkpoint_wanted.count();
    if (stop.stop_requested()) return;
    run_jobs(jobs_);
    if (is_due()) copy();
    shared_.checkpoint_wanted.wait(rung, time_until_due());
  }
}

void Checkpointer::run_urgent(const std::stop_token& stop) {
  for (uint32_t rung = 0;; urgent_bell_.wait(rung)) {
    rung = urgent_bell_.count();
    if (stop.stop_requested()) return;
    run_jobs(urgent_jobs_);
  }
}

void Checkpointer::run_jobs(Jobs& jobs) {
  for (std::unique_lock lock(mutex_); !jobs.empty(); lock.lock()) {
    Job job = std::move(jobs.front());
    jobs.pop_front();
    lock.unlock();
    job.task();
  }
}

// No crash of an uplink loses what is in the transfer. So the world from which the log starts, or
// starts again after a gap, stays there until it is spooled.
bool Checkpointer::keeps_transfer() const {
  const Step after_base = after_base_;
  const Step after_gap = shared_.steps.after_dropped;
  return after_base == Step() || (after_base <= after_gap && whole_in_transfer_ >= after_gap);
}

bool Checkpointer::is_due() const {
  return wanted_ || (!keeps_transfer() && shared_.capture_feed.begun() >= due_);
}

capture::Duration Checkpointer::time_until_due() const {
  // The bell rings when the room has filled the transfer, and when a base is confirmed.
  if (is_due() || keeps_transfer()) return 1s;
  return capture::Duration(1s) * (due_ - shared_.capture_feed.begun()) / start_.steps_per_second;
}

void Checkpointer::copy() {
  const capture::Duration before = capture::thread_cpu_time();
  const uint64_t dropped_before = mirror_.dropped();
  std::unique_lock changing(mirror_mutex_);
  for (const Step base : take_packed_bases()) mirror_.note_base(base);
  if (lacks_pages_.exchange(false)) mirror_.want_every_page();
  const std::optional<Step> step = mirror_.catch_up();
  changing.unlock();
  whole_in_transfer_ = step && shared_.transfer.has_every_page ? step : std::nullopt;
  spent_copying_ += capture::thread_cpu_time() - before;
  shared_.counters.dropped_shortcuts += mirror_.dropped() - dropped_before;
  {
    const std::vector<Step> kept = mirror_.steps();
    const std::lock_guard lock(mutex_);
    std::erase_if(chunk_hashes_,
                  [&](const auto& entry) { return kept.empty() || entry.first < kept.front(); });
    if (!step) return;
    const std::span<const uint64_t> hashes = mirror_.block_hashes(*step);
    chunk_hashes_[*step].assign(hashes.begin(), hashes.end());
    changed_bytes_[*step] = mirror_.changed_bytes();
    std::erase_if(changed_bytes_, [&](const auto& entry) { return entry.first < kept.front(); });
    world_bytes_ = mirror_.world_bytes(*step);
  }

  spent_copying_ += shared_.transfer.time_to_fill;
  const uint64_t interval = start_.checkpoint_steps;
  if (!wanted_.exchange(false)) {
    shared_.counters.dropped_shortcuts += (*step - due_) / (interval * kMostStretch);
  }
  const uint64_t rest_steps =
      std::exchange(spent_copying_, {}) * kRestPerCopyTime * start_.steps_per_second / 1s;
  const uint64_t stretch = shared_.unpaced ? 1 : std::min(rest_steps / interval + 1, kMostStretch);
  due_ = Step((step->number() / interval + stretch) * interval);
  shared_.newest_checkpoint = *step;
  shared_.checkpoint_made.ring();
}

// The first base is in the spool only once that is confirmed.
std::vector<Step> Checkpointer::take_packed_bases() {
  const std::lock_guard lock(mutex_);
  return after_base_.load() != Step() ? std::exchange(packed_bases_, {}) : std::vector<Step>();
}

// `bytes` is room for the chunk.
void Checkpointer::encode_chunk(format::Piece::Kind kind, Step step, size_t index,
                                const Earlier& earlier, std::span<char> bytes,
                                format::CheckpointWriter& writer) {
  const uint64_t hash = mirror_.block_hashes(step)[index];
  const bool is_whole = mirror_.has_whole_block(step, index);
  // A sweep rewrites it all at once. Its changes would be as large as its key, and as random.
  const auto is_rewritten = [&] {
    const format::Chunk& chunk = earlier.chunks[index];
    const size_t changed = mirror_.largest_change(earlier.step, step, index);
    return is_whole && changed >= chunk.key->size && 4 * chunk.key->size >= bytes.size();
  };
  const bool has_key = earlier.readers.contains(index) && !is_rewritten();
  std::optional<format::Delta> delta;
  if (has_key && earlier.chunks[index].deltas.size() < format::kMostDeltas) {
    if (const auto pages = mirror_.read_changes(earlier.step, step, index, bytes)) {
      delta = {earlier.chunks[index], format::encode_lines(bytes, *pages)};
      if (earlier.is_a_shortcut && writer.add_link(hash, *delta)) return;
      if (writer.add_if_small(hash, *delta)) return;
    }
  }

  thread_local format::EarlierChunk before;
  if (has_key && !(delta && is_whole)) {
    std::vector<Bytes> contents;
    for (const auto& read : earlier.readers.at(index)) contents.push_back(read());
    before.restore(earlier.chunks[index], std::vector<BytesView>(contents.begin(), contents.end()),
                   bytes.size());
    if (!is_whole) std::memcpy(bytes.data(), before.bytes().data(), bytes.size());
  } else if (!is_whole) {
    std::memset(bytes.data(), 0, bytes.size());
  }
  if (!mirror_.read_block(step, index, bytes)) {
    lacks_pages_ = true;
    want_checkpoint();
    fail(Cause::kUnavailable, "the base that step {} builds on is no longer in memory", step);
  }
  if (has_key && !delta) delta = before.take_delta(bytes, kind);
  const bool took_delta = writer.add(bytes, hash, std::move(delta), kind);
  if (earlier.readers.contains(index) && !took_delta &&
      mirror_.keeps_whole_block(step, index, earlier.step)) {
    const std::lock_guard lock(mutex_);
    outgrown_[index] = {earlier.step, step};
  }
}

format::Packed Checkpointer::encode(format::Piece::Kind kind, Step step, const Earlier& earlier,
                                    bool is_urgent, const ObjectQueue::Writer& objects) {
  const std::shared_lock reading(mirror_mutex_);
  const std::span<const uint64_t> hashes = mirror_.block_hashes(step);
  const uint64_t world_bytes = mirror_.world_bytes(step);
  format::CheckpointWriter writer(step, world_bytes);
  Bytes bytes;
  const auto add_chunk = [&](size_t index) {
    if (index < earlier.chunks.size() && earlier.chunks[index].hash == hashes[index]) {
      return writer.reuse(earlier.chunks[index]);
    }
    bytes.resize(std::min(format::kChunkBytes, world_bytes - index * format::kChunkBytes));
    encode_chunk(kind, step, index, earlier, bytes, writer);
    objects.push(writer.take_objects());
  };
  size_t next = 0;
  const auto add_chunk_unless_paused = [&] {
    if (capture::Clock::now() >= base_paused_until_.load()) return add_chunk(next++);
    std::this_thread::sleep_for(kPausedLookInterval);
  };
  const auto finish = [&] {
    while (next < hashes.size()) add_chunk(next++);
    if (kind == format::Piece::BASE) {
      const std::lock_guard lock(mutex_);
      packed_bases_.push_back(step);
    }
    return std::move(writer).finish(kind);
  };
  // A thread cannot raise its own priority, so it hands the rest over, and keeps the mirror still.
  while (!is_urgent && next < hashes.size()) {
    if (base_hurried_.exchange(false))
      return submit({.task = std::packaged_task(finish)}, true).get();
    if (is_closing_) fail(Cause::kUnavailable, "nobody wants this base any more");
    if (base_put_off_) {
      base_put_off_.wait(true);
    } else {
      add_chunk_unless_paused();
    }
  }
  while (kind == format::Piece::SHORTCUT && next < hashes.size()) add_chunk_unless_paused();
  return finish();
}

}  // namespace tickrec::shared_memory
