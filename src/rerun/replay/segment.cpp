#include "rerun/replay/segment.hpp"

#include <numeric>

#include "rerun/replay/restorer.hpp"

namespace tickrec::rerun {
namespace {

std::shared_ptr<WorldFile> restore(const format::Manifest& manifest, const Objects& objects) {
  auto file = std::make_shared<WorldFile>();
  file->clear(manifest.world_bytes);
  std::vector<size_t> chunks(manifest.chunks.size());
  std::iota(chunks.begin(), chunks.end(), 0);
  Restorer restorer(manifest, chunks, file.get());
  for (const auto& [id, object] : objects) restorer.take(object);
  restorer.finish();
  return file;
}

}  // namespace

Segment::Segment(format::SessionInfo session, Start start, const ReplayOptions& options,
                 uint64_t most_bytes)
    : last_(start.records.back().step),
      most_bytes_(most_bytes),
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
  Replay replay(session,
                Snapshot{start.manifest.step, start.manifest.hash(),
                         restore(start.manifest, std::exchange(start.objects, {})),
                         std::move(start.library), LogCursor(std::move(start.records))},
                {start.manifest.step, last_}, options);
  const auto forget_player = [](Segment* segment) { segment->set_player(nullptr); };
  const std::unique_ptr<Segment, decltype(forget_player)> at_exit(this);
  set_player(&replay.player());
  while (!replay.at_end()) {
    replay.advance();
    PlayedStep step{replay.answer()};
    for (const std::span<char> edit : replay.player().world().edits())
      step.lines.append(edit.data(), edit.size());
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

  ByteReader lines(step.lines);
  world.take(step.answer,
             [&](std::span<char> run) { std::ranges::copy(lines.raw(run.size()), run.begin()); });
  return std::move(step.answer);
}

}  // namespace tickrec::rerun
