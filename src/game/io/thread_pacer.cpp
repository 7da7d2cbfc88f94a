#include "game/io/thread_pacer.hpp"

#include <utility>

#include "game/io/work_time.hpp"

namespace tickrec::game {
namespace {

// In percent of a step's length. journal/threads-as-fibres.md has the measurements.
constexpr int kMostOfOneThread = 50;  // A thread that works for longer goes to the background.
constexpr int kWorkEnd = 60;          // The rest is for the hash and the checkpoints.
constexpr int kLeastBackground = 10;  // So that a busy room still gets that work done.
constexpr int kMostOfLateThread = 5;  // Once the work should have ended.
// Threads that keep waking each other never let time pass. Fewer switches than this are no sign of
// that, and the last of them may be the one that sends.
constexpr uint32_t kUsualRuns = 256;

ThreadPacer::Duration wall_time() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace

ThreadPacer& ThreadPacer::of_process() {
  static ThreadPacer& pacer =  // A room may close as the process exits.
      *new ThreadPacer({wall_time, work_time});
  return pacer;
}

void ThreadPacer::configure(Duration step_length, std::function<void()> before_background) {
  step_length_ = step_length;
  before_background_ = std::move(before_background);
}

// Time for which the machine ran something else is not held against a thread.
bool ThreadPacer::has_worked_since(const Times& start, Duration least) const {
  return clocks_.wall() - start.wall >= least && clocks_.work() - start.work >= least;
}

bool ThreadPacer::is_background_over() {
  if (!background_start_) {
    if (before_background_) before_background_();
    background_start_ = now();
  }
  return clocks_.wall() - step_start_->wall >= step_length_ * kWorkEnd / 100 &&
         has_worked_since(*background_start_, step_length_ * kLeastBackground / 100);
}

bool ThreadPacer::must_stop(uint64_t moment, const ingame::ThreadSlice& slice) {
  if (!step_start_) step_start_ = now();
  const auto count = static_cast<uint32_t>(moment);
  if (const auto start = slice.is_first_of_run ? std::exchange(run_start_, {}) : std::nullopt)
    earlier_runs_[runner_] += clocks_.work() - start->work;
  if (!slice.can_stop) return false;
  if (moment - count == ingame::kBackgroundSlices || moment - count == ingame::kForegroundRuns) {
    const bool is_over = moment - count == ingame::kBackgroundSlices
                             ? is_background_over()
                             : (slice.time_has_passed || count > kUsualRuns) &&
                                   has_worked_since(*step_start_, step_length_ * kWorkEnd / 100);
    has_work_left_ |= is_over;
    return is_over;
  }
  // Most runs end within their first slice, and so never pay for the system call.
  if (!run_start_) run_start_ = now();
  runner_ = moment - count;
  const auto has_had = [&](int percent) {
    return has_worked_since(*run_start_, step_length_ * percent / 100 - earlier_runs_[runner_]);
  };
  if (!has_had(kMostOfOneThread) &&
      !(has_worked_since(*step_start_, step_length_ * kWorkEnd / 100) &&
        has_had(kMostOfLateThread)))
    return false;
  ++totals_.interruptions;
  return true;
}

void ThreadPacer::end_step() {
  if (background_start_) totals_.background += clocks_.work() - background_start_->work;
  if (std::exchange(has_work_left_, false)) ++totals_.steps_with_work_left;
  step_start_ = run_start_ = background_start_ = std::nullopt;
  earlier_runs_.clear();
}

}  // namespace tickrec::game
