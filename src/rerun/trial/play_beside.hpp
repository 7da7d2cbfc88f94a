#pragma once

#include <future>

#include "rerun/source/shared_recording.hpp"
#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// A play on a thread of its own, while its caller goes on with another.
class PlayBeside {
 public:
  // It gives whether it has shown what it should. It must tell its progress, which may throw.
  using Work = std::function<bool(Recording&, const Progress&)>;

  // Nothing else may use `recording` while this lives. The play ends with it.
  PlayBeside(Recording& recording, Work work);

  Recording& recording() { return *callers_; }  // For the caller's own play.
  // Gives or throws what the work does. Its progress is passed on meanwhile, on this thread.
  bool await(const Progress& progress);

 private:
  SharedRecording shared_;
  const std::unique_ptr<Recording> callers_, own_;
  std::mutex mutex_;  // For the next.
  std::optional<std::pair<Step, StepRange>> reached_;
  std::future<bool> result_;
  std::jthread thread_;
};

}  // namespace tickrec::rerun
