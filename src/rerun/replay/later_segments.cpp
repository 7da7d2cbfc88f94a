#include "rerun/replay/later_segments.hpp"

#include "base/container.hpp"
#include "base/limits.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::rerun {
namespace {

// Fewer are unlikely to have a checkpoint among them, and asking costs every recorder a call.
constexpr uint64_t kFewestSteps = 600;
// Restoring a world costs the reference room as much as 40 steps.
constexpr uint64_t kShortestSegment = 150;
// A part of a mark's window needs no look-up, and its world is mostly a copy of the first part's.
constexpr os::Duration kTimeToStart = std::chrono::milliseconds(10);
constexpr os::Duration kTimeToCopyMb = std::chrono::microseconds(700);
// A world's file, and the copies of written pages that the game and its watcher make.
constexpr uint64_t kWorldsInSegment = 4;
// Each has about eight descriptors, and a process is usually allowed 1,024.
constexpr uint64_t kMostAtOnce = 48;

// For the segments' worlds, and as much again for the steps that they have played.
uint64_t spare_memory() { return std::min(usable_memory() / 8, 4096 * limits::kMiB); }

// More than the cores, or a last few segments would have the machine to themselves.
size_t segments_at_once(uint64_t world_bytes) {
  const unsigned cores = capture::usable_processors();
  const uint64_t fitting = spare_memory() / (kWorldsInSegment * world_bytes + 1);
  return cores < 2 ? 0 : std::min<uint64_t>({cores + cores / 2, fitting, kMostAtOnce});
}

uint64_t shortest_part_of_window(const Recording& recording) {
  const os::Duration time =
      kTimeToStart + kTimeToCopyMb * (recording.session().world_bytes() / limits::kMiB);
  return 2 * time / recording.time_to_play(1);
}

std::deque<format::Piece> checkpoints_among(const std::vector<format::Piece>& pieces,
                                            StepRange steps, uint64_t shortest) {
  std::map<Step, const format::Piece*> by_step;
  for (const format::Piece& piece : pieces) {
    if (piece.kind() == format::Piece::BASE || piece.kind() == format::Piece::SHORTCUT)
      by_step.emplace(piece.steps().first(), &piece);
  }
  std::deque<format::Piece> chosen;
  for (const auto& [step, piece] : by_step) {
    if (step < steps.first + shortest || step + shortest > steps.last) continue;
    chosen.push_back(*piece);
    steps.first = step;
  }
  return chosen;
}

}  // namespace

std::optional<Step> LaterSegments::first_split(const Recording& recording, StepRange steps,
                                               const ReplayOptions& options) {
  if (!recording.has_split_points() || options.player.show_output ||
      recording.window().spanning(steps) != recording.window() ||
      segments_at_once(recording.session().world_bytes()) == 0)
    return std::nullopt;
  const uint64_t shortest = shortest_part_of_window(recording);
  const std::vector<Step> late = recording.late_split_points();
  for (const Step step : late.empty() ? recording.split_points(steps) : late) {
    if (step >= steps.first + shortest && step + shortest <= steps.last) return step;
  }
  return std::nullopt;
}

std::unique_ptr<LaterSegments> LaterSegments::of(Recording& recording, Replay& replay,
                                                 const ReplayOptions& options) {
  const StepRange steps = replay.steps();
  if (options.player.show_output || segments_at_once(replay.player().world().view().size()) == 0)
    return nullptr;
  std::deque<format::Piece> checkpoints;
  if (first_split(recording, steps, options)) {
    recording.await_split_points(steps);
    checkpoints =
        checkpoints_among(recording.known_pieces(), steps, shortest_part_of_window(recording));
  } else if (steps.count() >= kFewestSteps) {
    checkpoints = checkpoints_among(recording.pieces_around(steps), steps, kShortestSegment);
  }
  std::erase_if(checkpoints, [&](const format::Piece& checkpoint) {
    return Step(checkpoint.steps().first()) > options.last_split;
  });
  if (checkpoints.empty()) return nullptr;
  return std::make_unique<LaterSegments>(recording, replay, options, std::move(checkpoints));
}

LaterSegments::LaterSegments(Recording& recording, Replay& replay, const ReplayOptions& options,
                             std::deque<format::Piece> checkpoints)
    : recording_(recording),
      last_(replay.steps().last),
      library_(replay.library()),
      first_answers_(replay.first_answers()),
      program_(options.later_parts_watcher ? replay.shared_program() : nullptr),
      known_(replay.share_checkpoint()),
      options_{.player = options.player,
               .watch = options.watch,
               .drawn = options.drawn,
               .verify = options.verify,
               .hashes_parts_anew = options.hashes_parts_anew,
               .later_parts_watcher = options.later_parts_watcher},
      most_at_once_(segments_at_once(known_.file->view().size())),
      log_cursor_(replay.log_cursor()),
      checkpoints_(std::move(checkpoints)),
      objects_(replay.take_objects_of_split_points()),
      start_(last_) {
  for (const std::optional<format::Chunk>& chunk : known_.chunks) {
    for (const format::ObjectRef& object : chunk.value_or(format::Chunk()).objects())
      in_known_.insert(object.id);
  }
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
      starts_.push_back(start.manifest.step);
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
    forget_objects_but_for(checkpoint);
    std::vector<protocol::Wanted> wanted;
    want_new(checkpoint, wanted);
    if (!logged) continue;
    // It has one copy, so the wait is only for as long as it would save.
    const bool is_split_point = recording_.is_split_point(checkpoint);
    patience_ = is_split_point ? recording_.time_to_play((last_ - step) / 2) : os::Duration();
    if (!fetch(std::move(wanted))) {
      if (is_split_point) forget_split_points();  // The later ones build on it.
      continue;
    }
    format::Manifest manifest =
        format::decode_manifest(objects_.at(ObjectId(checkpoint.objects(0))).content());
    if (manifest.step == step && manifest.hash() == *logged &&
        fetch(Restorer::wanted_for(manifest, known_)))
      return Segment::Start{std::move(manifest), objects_, {}, library_, known_,
                            first_answers_,      program_};
  }
  return std::nullopt;
}

void LaterSegments::forget_split_points() {
  std::erase_if(checkpoints_,
                [this](const auto& piece) { return recording_.is_split_point(piece); });
}

void LaterSegments::forget_objects_but_for(const format::Piece& checkpoint) {
  std::set<BytesView> named(checkpoint.objects().begin(), checkpoint.objects().end());
  for (const format::Piece& later : checkpoints_) {
    if (recording_.is_split_point(later))
      named.insert(later.objects().begin(), later.objects().end());
  }
  std::erase_if(objects_, [&](const auto& object) { return !named.contains(object.first.view()); });
}

void LaterSegments::want_new(const format::Piece& checkpoint,
                             std::vector<protocol::Wanted>& wanted) const {
  protocol::want(wanted, checkpoint);
  std::erase_if(wanted,
                [&](const protocol::Wanted& object) { return in_known_.contains(object.id); });
}

bool LaterSegments::fetch(std::vector<protocol::Wanted> wanted) {
  std::erase_if(wanted,
                [&](const protocol::Wanted& object) { return objects_.contains(object.id); });
  const auto keep = [&](format::Object object) { objects_.emplace(object.id(), object); };
  return recording_.fetch(std::move(wanted), keep, patience_).empty();
}

}  // namespace tickrec::rerun
