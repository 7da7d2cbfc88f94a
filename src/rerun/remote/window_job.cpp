#include "rerun/remote/window_job.hpp"

#include <set>

#include "rerun/replay/opening.hpp"
#include "rerun/trial/runner.hpp"

namespace tickrec::rerun {
namespace {

// Fewer are unlikely to have a checkpoint among them that the mark does not hold.
constexpr uint64_t kStepsWorthALook = 600;
constexpr size_t kMostSegments = 256;

}  // namespace

WindowJob::WindowJob(ClusterRecording& recording, const Trial& trial, size_t most_plays)
    : recording_(recording), trial_(trial), most_plays_(most_plays), bounds_{trial.steps.first} {
  std::ranges::copy(choose_joints(), std::back_inserter(bounds_));
  bounds_.push_back(trial.steps.last);
}

std::vector<Step> WindowJob::choose_joints() {
  const StepRange steps = trial_.steps;
  const format::MarkInfo* const mark = recording_.mark();
  // Only a whole trial doubts a pass for a failure that lies beyond a gap.
  if (most_plays_ == 1 || (mark != nullptr && mark->unreached_step() > steps.last.number()))
    return {};
  std::vector<Step> late = recording_.late_split_points();
  std::erase_if(late, [&](Step step) { return step <= steps.first || step >= steps.last; });
  looks_further_ = steps.count() >= kStepsWorthALook &&
                   ((late.empty() && recording_.split_points(steps).empty()) || mark == nullptr ||
                    recording_.window().spanning(steps) != recording_.window());
  if (looks_further_) recording_.pieces_around(steps);
  std::set<Step> all(late.begin(), late.end());
  for (const Step step : recording_.split_points(steps)) all.insert(step);
  const size_t every = all.size() / kMostSegments + 1;
  std::vector<Step> joints;
  for (size_t count = 0; const Step step : all) {
    if (++count % every == 0) joints.push_back(step);
  }
  return joints;
}

schedule::Job WindowJob::job() const {
  const StepRange steps = trial_.steps;
  const os::Duration opening = time_to_open(recording_, steps);
  schedule::Job job{.time_for_a_step = recording_.time_to_play(1),
                    .most_plays = most_plays_,
                    .play = std::bind_front(&WindowJob::play_for, this)};
  const os::Duration later_opening =
      recording_.has_split_points() ? time_to_open_a_point(recording_, steps) : opening;
  for (size_t end = 1; end < bounds_.size(); ++end)
    job.segments.push_back(
        {bounds_[end] - bounds_[end - 1], false, end == 1 ? opening : later_opening});
  for (size_t place = 1; place < job.segments.size(); ++place)
    job.segments[place].is_fragile = is_a_split_point(bounds_[place]);
  for (const size_t start : starts()) job.segments[start].can_start = true;
  if (!recording_.late_split_points().empty() && job.segments.size() > 1)
    job.later_starts = [this] { return await_starts(); };

  const format::WindowPlan plan = recording_.plan(steps);
  Step checkpoint(plan.checkpoint().steps().first());
  if (const auto late = recording_.late_shortcut(); late && *late <= steps.first)
    checkpoint = std::max(checkpoint, *late);
  job.segments.front().time_to_open += recording_.time_to_play(steps.first - checkpoint);
  if (trial_.hash_from_scratch) {
    std::vector<protocol::Wanted> world;
    protocol::want(world, plan.checkpoint());
    // The first play reads all stored bytes, and the last needs all of its world.
    job.segments.front().time_to_open += recording_.time_to_fetch(world);
    job.segments.back().time_to_prepare = opening / 2;
  }
  return job;
}

bool WindowJob::is_a_split_point(Step step) const {
  return std::ranges::count(recording_.late_split_points(), step) > 0 ||
         std::ranges::any_of(recording_.known_pieces(), [&](const format::Piece& point) {
           return Step(point.steps().first()) == step && recording_.is_split_point(point);
         });
}

std::vector<size_t> WindowJob::starts() const {
  const std::vector<Step> held = recording_.split_points(trial_.steps);
  std::vector<size_t> starts{0};
  for (size_t place = 1; place + 1 < bounds_.size(); ++place) {
    if (std::ranges::binary_search(held, bounds_[place])) starts.push_back(place);
  }
  return starts;
}

os::Task<std::vector<size_t>> WindowJob::await_starts() const {
  co_await recording_.receive_splits();
  co_return starts();
}

Bytes WindowJob::play_for(size_t first, size_t end) const {
  Trial part = trial_;
  part.steps.first = bounds_[first];
  part.hash_from_scratch = trial_.hash_from_scratch && bounds_[end] == trial_.steps.last;
  TrialRequest request = request_for(recording_, part);
  for (size_t joint = first + 1; joint + 1 < bounds_.size(); ++joint)
    request.add_joints(bounds_[joint].number());
  request.set_is_piece(first > 0);
  request.set_follows_another(first > 0);
  request.set_looks_further(first > 0 && looks_further_);
  return request.SerializeAsString();
}

std::optional<Report> WindowJob::join(
    const std::vector<schedule::Course::Finished>& segments) const {
  TICKREC_ASSERT(segments.size() + 1 == bounds_.size());
  Report whole = blank_report(recording_, trial_.steps);
  for (size_t place = 0; place < segments.size(); ++place) {
    const auto result = format::parse<TrialResult>(segments[place].played.evidence(), "a segment");
    const StepRange steps{bounds_[place], bounds_[place + 1]};
    if (!join_piece(whole, steps, result.piece()))
      fail(Cause::kUnavailable, "a worker's answer does not show {}", steps);
  }
  if (whole.last_matched <= whole.checkpoint_step) return std::nullopt;
  if (!trial_.list_hashes) whole.hashes.clear();
  return whole;
}

}  // namespace tickrec::rerun
