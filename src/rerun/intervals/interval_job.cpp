#include "rerun/intervals/interval_job.hpp"

#include <numeric>
#include <ranges>

#include "base/container.hpp"
#include "base/limits.hpp"
#include "base/log.hpp"
#include "format/compression.hpp"
#include "rerun/source/shared_recording.hpp"
#include "schedule/hand.hpp"

namespace tickrec::rerun {
namespace {

// Fewer are unlikely to have a checkpoint among them, and asking costs every recorder a call.
constexpr uint64_t kStepsWorthALook = 600;
constexpr uint64_t kSecondsOfLongSteps = 120;
constexpr size_t kMostIntervals = 256;
// A world's file, the pages that the game writes, and those that its watcher and hasher copy.
constexpr uint64_t kWorldsInAPlay = 4;
// Each has about ten descriptors and four threads.
constexpr uint64_t kMostOwnPlays = 64;

class IntervalJob {
 public:
  IntervalJob(Recording& recording, const Intervals& intervals)
      : recording_(recording), intervals_(intervals), bounds_{intervals.steps.first} {
    choose_joints();
    bounds_.push_back(intervals.steps.last);
    for (size_t end = 1; end < bounds_.size() && !intervals.own_prints.empty(); ++end) {
      const auto prints = intervals.own_prints.subspan(bounds_[end - 1].number() + 1,
                                                       bounds_[end] - bounds_[end - 1]);
      prints_[bounds_[end]] = std::accumulate(prints.begin(), prints.end(), uint64_t{0}, add_print);
    }
  }

  Agreement play(const IntervalWorkers* workers) {
    protocol::Query query;
    if (workers != nullptr && bounds_.size() > 2) {
      query = workers->query;
      query.set_body(pack_for_workers(intervals_.builds.library));
    }
    if (query.body().empty() || !schedule::is_cheap_to_send(query)) {
      workers = nullptr;
      query = {};
    }
    // Rule 43: a session's many intervals give way to other people's windows.
    const bool is_awaited = query.urgency() == protocol::Query::PERSON;
    if (workers != nullptr && is_long(recording_.session(), intervals_.steps))
      query.set_urgency(protocol::Query::BATCH);
    os::RealHost real(workers != nullptr ? workers->credentials : os::Credentials());
    std::vector<schedule::WorkerLoad> found;
    if (workers != nullptr) found = real.run(workers->find(real.host()));
    schedule::Job job = job_for(workers);
    job.is_awaited = is_awaited;
    SharedRecording shared(recording_);
    const auto play_here = [&](const Bytes& play, const schedule::PlayWatcher& watcher,
                               const std::stop_token& stop) {
      return play_intervals(*shared.view(),
                            workers != nullptr ? workers->unwrap(play)
                                               : format::parse<IntervalPlay>(play, "a play"),
                            intervals_.builds, watcher, at_hand(stop))
          .SerializeAsString();
    };
    const unsigned cores =
        plays_that_fit(recording_.session(), intervals_.builds.library.size(), 1, intervals_.cores);
    const schedule::Dealt dealt = schedule::deal_with_own_cores(
        real, {cores, play_here}, std::move(found), query, std::move(job));
    if (workers != nullptr && workers->on_dealt) workers->on_dealt(dealt, bounds_);
    return join(dealt, workers);
  }

 private:
  void choose_joints() {
    const StepRange steps = intervals_.steps;
    std::set<Step> all;
    if (intervals_.own_prints.empty()) {
      for (const Step step : checkpoints_among(recording_, steps)) all.insert(step);
    }
    for (const auto& [step, hash] : intervals_.trail.stones()) {
      if (steps.first < step && step < steps.last && all.insert(step).second) stones_[step] = hash;
    }
    const size_t every = all.size() / kMostIntervals + 1;
    for (size_t count = 0; const Step step : all) {
      if (++count % every == 0) bounds_.push_back(step);
    }
  }

  schedule::Job job_for(const IntervalWorkers* workers) const {
    const os::Duration opening = time_to_open(recording_, {bounds_[1], bounds_[1]});
    const int builds = intervals_.decodes_inputs ? 2 : 1;
    schedule::Job job{.time_for_a_step = builds * recording_.time_to_play(1)};
    if (workers != nullptr) job.most_plays = workers->most_plays;
    for (size_t end = 1; end < bounds_.size(); ++end)
      job.segments.push_back({bounds_[end] - bounds_[end - 1], true, opening});
    job.play = [this, workers](size_t first, size_t /*end*/) {
      const IntervalPlay play = play_from(first);
      return workers != nullptr ? workers->wrap(play) : play.SerializeAsString();
    };
    job.on_progress = [this](uint64_t played) {
      if (intervals_.progress) intervals_.progress(bounds_[0] + played, intervals_.steps);
    };
    return job;
  }

  IntervalPlay play_from(size_t first) const {
    IntervalPlay play;
    play.set_first_step(bounds_[first].number());
    if (first == 0) {
      play.set_start(intervals_.start);
    } else if (const auto stone = stones_.find(bounds_[first]); stone != stones_.end()) {
      play.set_start(IntervalPlay::STONE);
      *play.mutable_stone() = intervals_.trail.read(stone->first, stone->second);
    }
    for (const Step step : bounds_ | std::views::drop(first + 1)) {
      IntervalPlay::End& end = *play.add_ends();
      end.set_step(step.number());
      if (prints_.contains(step)) end.set_prints(prints_.at(step));
    }
    play.set_has_own_layout(!intervals_.own_prints.empty());
    play.set_decodes_inputs(intervals_.decodes_inputs);
    const auto& globals = intervals_.builds.patch_player.watched_globals;
    play.mutable_watched_globals()->insert(globals.begin(), globals.end());
    return play;
  }

  AtHand at_hand(const std::stop_token& stop) {
    const auto on_parting = [this](BareWorld world) {
      const std::scoped_lock lock(mutex_);
      if (!parting_ || world.step < parting_->step) parting_ = std::move(world);
    };
    return {intervals_.recorded, intervals_.trail.can_keep() ? &intervals_.trail : nullptr,
            on_parting, stop};
  }

  Agreement join(const schedule::Dealt& dealt, const IntervalWorkers* workers) {
    PlayedSteps all;
    if (dealt.whole) {
      all = dealt.plays[dealt.whole_play].worker.address() == schedule::OwnCores::kAddress
                ? format::parse<PlayedSteps>(dealt.whole->body(), "a play")
                : workers->read_reply(dealt.whole->body());
    }
    for (size_t place = 0; place < dealt.segments.size(); ++place) {
      const auto played =
          format::parse<PlayedSteps>(dealt.segments[place].played.evidence(), "a segment");
      // Rule 47: no step is taken on trust, whatever a worker calls finished.
      if ((place > 0 && Step(all.last_alike()) != bounds_[place]) ||
          Step(played.last_alike()) > bounds_[place + 1])
        fail(Cause::kUnavailable, "a worker's answer does not show step {}", bounds_[place]);
      add_steps(all, played);
    }
    if (!all.has_last_alike()) return {};
    Agreement agreement{.last = std::min(Step(all.last_alike()), bounds_.back()),
                        .files = all.files()};
    for (const format::Steps& steps : all.unhashed())
      agreement.unhashed.add(format::to_range(steps));
    for (size_t place = 1; place < dealt.segments.size(); ++place) {
      if (dealt.segments[place].play != dealt.segments[place - 1].play)
        agreement.splits.push_back(bounds_[place]);
    }
    if (parting_ && parting_->step <= agreement.last) agreement.world = parting_;
    return agreement;
  }

  Recording& recording_;
  const Intervals& intervals_;
  std::vector<Step> bounds_;  // The first step, and the last of each interval.
  std::map<Step, StateHash> stones_;
  std::map<Step, uint64_t> prints_;  // By an interval's last step, for a layout of its own.
  std::mutex mutex_;                 // For the next, while plays run.
  std::optional<BareWorld> parting_;
};

}  // namespace

unsigned plays_that_fit(const format::SessionInfo& session, uint64_t library_bytes, unsigned builds,
                        unsigned cores) {
  const uint64_t bytes = builds * (kWorldsInAPlay * session.world_bytes() + 2 * library_bytes);
  return std::clamp<uint64_t>(std::min(usable_memory() / 2 / bytes, kMostOwnPlays / builds), 1,
                              std::min(cores, usable_processors()));
}

bool is_long(const format::SessionInfo& session, StepRange steps) {
  return steps.last - steps.first >= kSecondsOfLongSteps * session.steps_per_second();
}

Bytes pack_for_workers(BytesView library) {
  return format::compress(format::without_debug_info(library));
}

SharedBytes unpack_on_worker(BytesView body) {
  return SharedBytes::for_processes(format::decompress(body, limits::kBuildBytes));
}

std::vector<Step> checkpoints_among(Recording& recording, StepRange steps) {
  const bool is_in_window =
      recording.has_split_points() && recording.window().spanning(steps) == recording.window();
  if (is_in_window) {
    recording.await_split_points(steps);
  } else if (steps.count() >= kStepsWorthALook) {
    recording.pieces_around(steps);
  }
  return recording.split_points(steps);
}

Agreement play_side_by_side(Recording& recording, const Intervals& intervals) {
  IntervalJob job(recording, intervals);
  try {
    if (intervals.workers) return job.play(intervals.workers.get());
  } catch (const Error& error) {
    log::warning("intervals are played without workers", "error", error.what());
  }
  return job.play(nullptr);
}

}  // namespace tickrec::rerun
