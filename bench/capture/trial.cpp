#include "trial.hpp"

#include <algorithm>
#include <filesystem>
#include <numeric>

#include "base/error.hpp"
#include "tick_gate/tick_gate.hpp"

namespace tickrec::bench {
namespace {

using tick_gate::Added;
using tick_gate::Baseline;
using tick_gate::StepCost;

constexpr double kStepUs = 1e6 / 30;
constexpr size_t kStepsPerMinute = 1800;

OpenRoom open_unrecorded(double padding_us = 0) {
  return [=](Room::Options options) {
    options.recording = TICKREC_OFF;
    return open_sdk_room(options, padding_us);
  };
}

// For the recordings of one play.
class Folder {
 public:
  ~Folder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  OpenRoom open_recorded() const {
    return [this](Room::Options options) {
      options.folder = path_;
      return open_sdk_room(options);
    };
  }

 private:
  const std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / fmt::format("capture-bench-{}", getpid());
};

// Less the game's arithmetic, which is the same in all plays and only adds noise.
double mean_cpu_us(const Play& play) {
  return std::transform_reduce(play.steps.begin(), play.steps.end(), 0.0, std::plus(),
                               [](const StepCost& step) { return step.cpu_us; }) /
         static_cast<double>(play.steps.size());
}

std::vector<Baseline> baselines_of(const std::vector<Play>& plays) {
  std::vector<Baseline> baselines;
  for (size_t step = 0; step < plays.front().steps.size(); ++step) {
    std::vector<StepCost> costs;
    for (const Play& play : plays) costs.push_back(play.steps[step]);
    baselines.push_back(Baseline::of(costs));
  }
  return baselines;
}

Figures compare(const std::vector<Play>& plays, const std::vector<Play>& unrecorded,
                const Course& course, const tick_gate::Prices& prices) {
  const std::vector<Baseline> baselines = baselines_of(unrecorded);
  const size_t minutes = (course.steps - 1) / kStepsPerMinute + 1;
  Figures figures{.slow_steps = std::vector<int64_t>(plays.size() * minutes)};
  for (size_t step = 0; step < baselines.size(); ++step) {
    const Baseline& baseline = baselines[step];
    double least_us = INFINITY;
    for (size_t number = 0; number < plays.size(); ++number) {
      const StepCost& cost = plays[number].steps[step];
      const Added added(cost, baseline, prices);
      figures.added_us.push_back(added.us);
      figures.worst_wall_us = std::max(figures.worst_wall_us, added.wall_us);
      if (added.priced_us > figures.worst_priced_us)
        figures.worst_priced_step = step % course.steps + 1;
      figures.worst_priced_us = std::max(figures.worst_priced_us, added.priced_us);
      figures.worst_slept_us = std::max(figures.worst_slept_us, added.slept_us);
      if (added.slow)
        ++figures.slow_steps[number * minutes + step % course.steps / kStepsPerMinute];
      least_us = std::min(least_us, cost.cpu_us + cost.blocked_us - baseline.least.cpu_us);
    }
    figures.worst_least_us = std::max(figures.worst_least_us, least_us);
  }
  std::ranges::sort(figures.added_us);

  for (const Play& play : plays) {
    figures.late += play.late;
    figures.unhashed += play.unhashed;
    figures.cpu_percent += (100 * mean_cpu_us(play) / kStepUs + play.background_percent) /
                           static_cast<double>(plays.size());
  }
  for (const Play& play : unrecorded)
    figures.cpu_percent -=
        100 * mean_cpu_us(play) / kStepUs / static_cast<double>(unrecorded.size());
  return figures;
}

TwinFigures compare(const std::vector<TwinPlay>& plays, const Course& course) {
  TwinFigures figures;
  for (size_t step = 0; step < plays.front().rooms.steps.size(); ++step) {
    std::vector<StepCost> costs;
    std::vector<StepCost> twins;
    for (const TwinPlay& play : plays) {
      costs.push_back(play.rooms.steps[step]);
      twins.push_back(play.twins.steps[step]);
    }
    const double usual_us = tick_gate::usual_excess_us(costs, twins);
    if (usual_us <= figures.worst_usual_us) continue;
    figures.worst_usual_us = usual_us;
    figures.worst_step = step % course.steps + 1;
  }
  for (const auto& [rooms, twins] : plays) {
    figures.unhashed += rooms.unhashed;
    const double added_us = mean_cpu_us(rooms) - mean_cpu_us(twins);
    figures.cpu_percent +=
        (100 * added_us / kStepUs + rooms.background_percent) / static_cast<double>(plays.size());
  }
  return figures;
}

void add_twins(const Scenario& scenario, const Course& course, bool with_fork, Trial& trial) {
  std::vector<TwinPlay> recorded;
  std::vector<TwinPlay> forked;
  while (recorded.size() < tick_gate::kTwinPlays) {
    recorded.push_back(
        play_with_twins(scenario, course, Folder().open_recorded(), open_unrecorded()));
    if (with_fork)
      forked.push_back(play_with_twins(scenario, course, open_forking_room, open_unrecorded()));
  }
  trial.recorded_beside_twins = compare(recorded, course);
  if (with_fork) trial.forked_beside_twins = compare(forked, course);
}

}  // namespace

Trial run_trial(const Scenario& scenario, const Course& course, const tick_gate::Prices& prices,
                bool with_fork) {
  std::vector<Play> unrecorded;
  std::vector<Play> recorded;
  std::vector<Play> control;
  std::vector<Play> forked;
  while (recorded.size() < tick_gate::kPlays) {
    unrecorded.push_back(play(scenario, course, open_unrecorded()));
    recorded.push_back(play(scenario, course, Folder().open_recorded()));
    const double added_us = mean_cpu_us(recorded.back()) - mean_cpu_us(unrecorded.back());
    control.push_back(
        play(scenario, course, open_unrecorded(std::min(added_us, tick_gate::kMostWorkUs))));
    if (with_fork) forked.push_back(play(scenario, course, open_forking_room));
  }
  Trial trial{compare(recorded, unrecorded, course, prices),
              compare(control, unrecorded, course, prices)};
  if (with_fork) trial.forked = compare(forked, unrecorded, course, prices);
  if (!scenario.pattern) add_twins(scenario, course, with_fork, trial);
  return trial;
}

}  // namespace tickrec::bench
