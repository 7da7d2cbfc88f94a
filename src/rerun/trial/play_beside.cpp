#include "rerun/trial/play_beside.hpp"

namespace tickrec::rerun {

constexpr std::chrono::milliseconds kPauseBetweenReports{50};

PlayBeside::PlayBeside(Recording& recording, Work work)
    : shared_(recording), callers_(shared_.view()), own_(shared_.view()) {
  std::packaged_task<bool(std::stop_token)> task(
      [this, work = std::move(work)](const std::stop_token& stop) {
        return work(*own_, [&](Step step, StepRange steps) {
          // Not an Error, which a job of intervals would take for a worker's.
          if (stop.stop_requested()) throw std::runtime_error("the play is no longer needed");
          const std::scoped_lock lock(mutex_);
          reached_ = {step, steps};
        });
      });
  result_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

bool PlayBeside::await(const Progress& progress) {
  while (progress && result_.wait_for(kPauseBetweenReports) != std::future_status::ready) {
    std::unique_lock lock(mutex_);
    const auto reached = reached_;
    lock.unlock();
    if (reached) progress(reached->first, reached->second);
  }
  return result_.get();
}

}  // namespace tickrec::rerun
