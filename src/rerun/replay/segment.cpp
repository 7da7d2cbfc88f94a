#include "rerun/replay/segment.hpp"

namespace tickrec::rerun {
namespace {

std::shared_ptr<WorldFile> restore(const format::Manifest& manifest, const Objects& objects,
                                   const KnownWorld& known) {
  auto file = std::make_shared<WorldFile>();
  file->clear(manifest.world_bytes);
  Restorer restorer(manifest, all_chunks(manifest), file.get(), known);
  for (const auto& [id, object] : objects) restorer.take(object);
  if (!restorer.finish().empty())  // The known world has been checked.
    fail(Cause::kDamaged, "the checkpoint of step {} does not have that step's hash",
         manifest.step);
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
  Replay replay(
      session,
      Snapshot{.step = start.manifest.step,
               .hash = start.manifest.hash(),
               .world = restore(start.manifest, std::exchange(start.objects, {}), start.known),
               .library = std::move(start.library),
               .log_cursor = LogCursor(std::move(start.records)),
               .first_answers = start.first_answers},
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
