#include "rerun/trial/paired_intervals.hpp"

#include "base/log.hpp"
#include "rerun/replay/opening.hpp"
#include "rerun/source/shared_recording.hpp"
#include "rerun/trial/patched_pair.hpp"
#include "rerun/trial/runner.hpp"

namespace tickrec::rerun {
namespace {

// If the bytes do not join, one interval's time is lost.
constexpr size_t kFewestIntervals = 4;
// Most dead words are written in every frame, and a server's frame may last several steps.
constexpr uint64_t kOverlapSteps = 30;

// It ends all the plays.
struct NotShown : std::exception {
  NotShown(Step step, const char* why) {
    log::debug("pairs do not confirm it", "step", step, "why", why);
  }
};

class PairedJob {
 public:
  PairedJob(Recording& recording, const PairedIntervals& intervals)
      : recording_(recording),
        intervals_(intervals),
        steps_(intervals.trial.steps),
        starts_{steps_.first} {
    for (const Step step : checkpoints_among(recording, steps_)) {
      if (step > starts_.back() + kOverlapSteps && step + kOverlapSteps < steps_.last)
        starts_.push_back(step);
    }
    played_.resize(starts_.size());
  }

  size_t size() const { return starts_.size(); }

  Report play(unsigned cores) {
    schedule::Job job{.time_for_a_step = 2 * recording_.time_to_play(1)};
    const os::Duration opening = 2 * time_to_open(recording_, {starts_[1], starts_[1]});
    for (size_t place = 0; place < size(); ++place)
      job.segments.push_back({steps_of(place).count(), true, opening});
    job.play = [](size_t first, size_t /*end*/) { return fmt::to_string(first); };
    job.on_progress = [this](uint64_t played) {
      const Progress& progress = intervals_.trial.progress;
      if (progress) progress(std::min(steps_.first + played, steps_.last), steps_);
    };
    {
      SharedRecording shared(recording_);
      os::RealHost real;
      schedule::deal_with_own_cores(
          real, {cores, std::bind_front(&PairedJob::play_from, this, std::ref(shared))}, {}, {},
          std::move(job));
    }
    Report all = blank_report(recording_, steps_);
    all.patched.emplace();
    for (size_t place = 0; place < size(); ++place) {
      const Report& part = played_[place].value().report;
      all.covered.by_hash.add(part.covered.by_hash);
      all.covered.by_values.add(part.covered.by_values);
      all.recorded_files.add(part.recorded_files);
      if (place > 0) all.split_steps.push_back(starts_[place]);
    }
    return all;
  }

 private:
  struct Played {
    Report report;
    StateHash entry{},
        exit{};  // The patch's, at the last steps of the interval before and its own.
  };

  StepRange steps_of(size_t place) const {
    return {starts_[place], place + 1 < size() ? starts_[place + 1] + kOverlapSteps : steps_.last};
  }

  Bytes play_from(SharedRecording& shared, const Bytes& first, const schedule::PlayWatcher& watcher,
                  const std::stop_token& stop) {
    const std::unique_ptr<Recording> recording = shared.view();
    uint64_t steps = 0;
    const auto on_step = [&] {
      if (stop.stop_requested()) fail(Cause::kInternal, "the play is no longer needed");
      watcher.on_steps(steps++);
    };
    for (size_t place = std::stoul(first); place < size(); ++place) {
      note(place, play_one(*recording, place, on_step));
      watcher.on_segment({});
    }
    return {};
  }

  Played play_one(Recording& recording, size_t place, const std::function<void()>& on_step) const {
    Trial trial = intervals_.trial;
    trial.steps = steps_of(place);
    trial.progress = nullptr;
    trial.stop_at_difference = trial.stop_at_doubt = true;
    Snapshot recorded = recorded_at(recording, trial.steps, trial);
    recorded.program = intervals_.recorded;
    PatchedStart start{Method::kGraft, recorded, recorded};
    if (place == 0 && intervals_.opens_room)
      start.patched = {.log_cursor = start.original.log_cursor, .seed = recording.session().seed()};
    start.patched.library = intervals_.graft->file().shared_bytes();
    start.patched.program = intervals_.graft;
    start.comparing = {.ignored_paths = trial.ignored_paths, .had_same_bytes = true};
    start.has_recorded_addresses = start.lacks_earlier_inputs = true;
    Played played;
    played.report = play_pair(recording, trial, start, intervals_.patch_player, [&](Replay& patch) {
      on_step();
      if (leaves_more_than_its_world(patch.answer()))
        throw NotShown(patch.step(), "it leaves something outside");
      played.exit = StateHash{patch.answer().hash()};
      if (patch.step() == trial.steps.first + kOverlapSteps) played.entry = played.exit;
    });
    const Verdict verdict = played.report.verdict();
    if ((verdict != Verdict::kIdentical && verdict != Verdict::kEquivalent) ||
        played.report.original.stop)
      throw NotShown(trial.steps.first, "that interval is no pass");
    return played;
  }

  void note(size_t place, Played played) {
    const std::scoped_lock lock(mutex_);
    played_[place] = std::move(played);
    for (const size_t later : {place, place + 1}) {
      if (later > 0 && later < size() && played_[later - 1] && played_[later] &&
          played_[later - 1]->exit != played_[later]->entry)
        throw NotShown(starts_[later], "other bytes last");
    }
  }

  Recording& recording_;
  const PairedIntervals& intervals_;
  const StepRange steps_;
  std::vector<Step> starts_;
  std::mutex mutex_;  // For the next, while plays run.
  std::vector<std::optional<Played>> played_;
};

}  // namespace

std::optional<Report> play_paired_intervals(Recording& recording,
                                            const PairedIntervals& intervals) try {
  const unsigned cores = plays_that_fit(recording.session(), intervals.graft->file().bytes().size(),
                                        2, intervals.trial.jobs);
  if (cores < 2) return std::nullopt;
  PairedJob job(recording, intervals);
  if (job.size() < kFewestIntervals) return std::nullopt;
  return job.play(cores);
} catch (const NotShown&) {
  return std::nullopt;
} catch (const Stopped&) {
  return std::nullopt;
} catch (const Unrecorded&) {
  return std::nullopt;
}

}  // namespace tickrec::rerun
