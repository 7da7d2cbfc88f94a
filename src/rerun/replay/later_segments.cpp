#include "rerun/replay/later_segments.hpp"

#include <unistd.h>

#include "base/limits.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::rerun {
namespace {

// Fewer are unlikely to have a checkpoint among them, and asking costs every recorder a call.
constexpr uint64_t kFewestSteps = 600;
// Restoring a world costs the reference room as much as 40 steps.
constexpr uint64_t kShortestSegment = 150;
// A world's file, and the copies of written pages that the game and its watcher make.
constexpr uint64_t kWorldsInSegment = 4;
// Each has about eight descriptors, and a process is usually allowed 1,024.
constexpr uint64_t kMostAtOnce = 48;

// For the segments' worlds, and as much again for the steps that they have played.
uint64_t spare_memory() {
  const uint64_t all = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min(all / 8, 4096 * limits::kMiB);
}

// More than the cores, or a last few segments would have the machine to themselves.
size_t segments_at_once(const Replay& replay) {
  const unsigned cores = capture::usable_processors();
  const uint64_t fitting =
      spare_memory() / (kWorldsInSegment * replay.player().world().view().size());
  return cores < 2 ? 0 : std::min<uint64_t>({cores + cores / 2, fitting, kMostAtOnce});
}

std::deque<format::Piece> checkpoints_among(Recording& recording, StepRange steps) {
  std::map<Step, const format::Piece*> by_step;
  for (const format::Piece& piece : recording.pieces_around(steps)) {
    if (piece.kind() == format::Piece::BASE || piece.kind() == format::Piece::SHORTCUT)
      by_step.emplace(piece.steps().first(), &piece);
  }
  std::deque<format::Piece> chosen;
  for (const auto& [step, piece] : by_step) {
    if (step < steps.first + kShortestSegment || step + kShortestSegment > steps.last) continue;
    chosen.push_back(*piece);
    steps.first = step;
  }
  return chosen;
}

}  // namespace

std::unique_ptr<LaterSegments> LaterSegments::of(Recording& recording, const Replay& replay,
                                                 const ReplayOptions& options) {
  if (replay.steps().count() < kFewestSteps || options.player.show_output ||
      segments_at_once(replay) == 0)
    return nullptr;
  std::deque<format::Piece> checkpoints = checkpoints_among(recording, replay.steps());
  if (checkpoints.empty()) return nullptr;
  return std::make_unique<LaterSegments>(recording, replay, options, std::move(checkpoints));
}

LaterSegments::LaterSegments(Recording& recording, const Replay& replay,
                             const ReplayOptions& options, std::deque<format::Piece> checkpoints)
    : recording_(recording),
      last_(replay.steps().last),
      library_(replay.library()),
      options_{.player = options.player, .watch = options.watch, .drawn = options.drawn},
      most_at_once_(segments_at_once(replay)),
      log_cursor_(replay.log_cursor()),
      checkpoints_(std::move(checkpoints)),
      start_(last_) {
  try {
    next_ = fetch_next_checkpoint();
  } catch (const Error&) {
    return;  // The replay meets that by itself, if it gets so far.
  }
  if (next_) start_ = next_->manifest.step;
  launch_more();
}

Answer LaterSegments::take_step(Step step, WatchedWorld& world) {
  if (!segments_.empty() && step > segments_.front().last()) {
    segments_.pop_front();
    launch_more();
  }
  if (segments_.empty()) std::rethrow_exception(failure_);
  return segments_.front().take_step(world);
}

void LaterSegments::launch_more() {
  try {
    while (next_ && segments_.size() < most_at_once_) {
      Segment::Start start = *std::exchange(next_, std::nullopt);
      next_ = fetch_next_checkpoint();
      start.records = log_cursor_.take({start.manifest.step, next_ ? next_->manifest.step : last_});
      segments_.emplace_back(recording_.session(), std::move(start), options_,
                             spare_memory() / most_at_once_);
    }
  } catch (const Error&) {
    next_.reset();
    failure_ = std::current_exception();  // The caller may never come to those steps.
  }
}

std::optional<Segment::Start> LaterSegments::fetch_next_checkpoint() {
  while (!checkpoints_.empty()) {
    const format::Piece checkpoint = std::move(checkpoints_.front());
    checkpoints_.pop_front();
    const Step step(checkpoint.steps().first());
    const std::optional<StateHash> logged = log_cursor_.at(step).hash;
    if (!logged || !fetch(checkpoint)) continue;
    format::Manifest manifest =
        format::decode_manifest(objects_.at(ObjectId(checkpoint.objects(0))).content());
    if (manifest.step == step && manifest.hash() == *logged)
      return Segment::Start{std::move(manifest), objects_, {}, library_};
  }
  return std::nullopt;
}

bool LaterSegments::fetch(const format::Piece& checkpoint) {
  Objects known = std::exchange(objects_, {});
  std::vector<protocol::Wanted> wanted;
  protocol::want(wanted, checkpoint);
  std::erase_if(wanted, [&](const protocol::Wanted& object) {
    objects_.insert(known.extract(object.id));
    return objects_.contains(object.id);
  });
  const auto keep = [&](format::Object object) { objects_.emplace(object.id(), object); };
  return recording_.fetch(std::move(wanted), keep, {}).empty();
}

}  // namespace tickrec::rerun
