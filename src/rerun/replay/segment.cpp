#include "rerun/replay/segment.hpp"

namespace tickrec::rerun {
namespace {

// Up to so many chunks, sending them to the player costs less than a world of its own.
constexpr size_t kMostChunksSent = 32;
constexpr size_t kChunksForEachSent = 6;

Snapshot restore(Segment::Start start, bool is_watched) {
  const format::Manifest& manifest = start.manifest;
  const KnownWorld& known = start.known;
  std::vector<size_t> chunks = all_chunks(manifest);
  if (known.file->view().size() == manifest.world_bytes && !is_watched) {
    std::erase_if(chunks, [&](size_t index) {
      return known.chunks[index] && known.chunks[index]->hash == manifest.chunks[index].hash;
    });
  }
  const bool shares_file =
      chunks.size() <= std::min(kMostChunksSent, manifest.chunks.size() / kChunksForEachSent);
  if (!shares_file) chunks = all_chunks(manifest);

  const auto file = std::make_shared<WorldFile>();
  file->clear(manifest.world_bytes);
  Restorer restorer(manifest, chunks, file.get(), known);
  for (const auto& [id, object] : start.objects) restorer.take(object);
  if (!restorer.finish().empty())  // The known world has been checked.
    fail(Cause::kDamaged, "the checkpoint of step {} does not have that step's hash",
         manifest.step);
  Snapshot snapshot{.step = manifest.step,
                    .hash = manifest.hash(),
                    .world = shares_file ? known.file : file,
                    .library = std::move(start.library),
                    .log_cursor = LogCursor(std::move(start.records)),
                    .program = start.program,
                    .first_answers = start.first_answers};
  for (const size_t index : shares_file ? chunks : std::vector<size_t>()) {
    const uint64_t offset = index * format::kChunkBytes;
    snapshot.changes[offset] = file->view().substr(offset, format::kChunkBytes);
  }
  return snapshot;
}

}  // namespace

Segment::Segment(format::SessionInfo session, Start start, const ReplayOptions& options,
                 uint64_t most_bytes)
    : last_(start.records.back().step),
      most_bytes_(most_bytes),
      has_watcher_(options.later_parts_watcher),
      thread_([this, session = std::move(session), start = std::move(start), options]() mutable {
        try {
          play(session, std::move(start), options);
        } catch (...) {
          const std::scoped_lock lock(mutex_);
          failure_ = std::current_exception();
        }
        changed_.notify_all();
      }) {}

Segment::~Segment() {
  const std::scoped_lock lock(mutex_);
  is_abandoned_ = true;
  if (player_ != nullptr) player_->kill();  // It may be in a step that never ends.
  changed_.notify_all();
}

void Segment::play(const format::SessionInfo& session, Start start, const ReplayOptions& options) {
  const StepRange steps{start.manifest.step, last_};
  Replay replay(session, restore(std::move(start), options.watch), steps, options);
  const auto forget_player = [](Segment* segment) { segment->set_player(nullptr); };
  const std::unique_ptr<Segment, decltype(forget_player)> at_exit(this);
  set_player(&replay.player());
  const auto watcher = options.later_parts_watcher;
  if (watcher) watcher(replay);
  while (!replay.at_end()) {
    replay.advance();
    PlayedStep step{replay.answer()};
    if (watcher) {
      watcher(replay);
    } else {
      for (const std::span<char> edit : replay.player().world().edits())
        step.lines.append(edit.data(), edit.size());
    }
    if (options.hashes_parts_anew && replay.at_end()) replay.require_true_hash();
    if (!keep(std::move(step))) return;
  }
}

void Segment::set_player(Player* player) {
  const std::scoped_lock lock(mutex_);
  player_ = player;
  if (player_ != nullptr && is_abandoned_) player_->kill();
}

// False if nobody will ask for it.
bool Segment::keep(PlayedStep step) {
  std::unique_lock lock(mutex_);
  bytes_ += played_.emplace_back(std::move(step)).bytes();
  changed_.notify_all();
  changed_.wait(lock, [this] { return bytes_ <= most_bytes_ || is_abandoned_; });
  return !is_abandoned_;
}

Answer Segment::take_step(WatchedWorld& world) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return !played_.empty() || failure_; });
  if (played_.empty()) std::rethrow_exception(failure_);
  PlayedStep step = std::move(played_.front());
  played_.pop_front();
  bytes_ -= step.bytes();
  lock.unlock();
  changed_.notify_all();

  if (has_watcher_) return std::move(step.answer);
  ByteReader lines(step.lines);
  world.take(step.answer,
             [&](std::span<char> run) { std::ranges::copy(lines.raw(run.size()), run.begin()); });
  return std::move(step.answer);
}

}  // namespace tickrec::rerun
