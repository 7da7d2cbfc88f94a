#pragma once

#include <algorithm>
#include <utility>

#include "os/loop.hpp"

namespace tickrec::worker {

// How long a job has worked, going by its reports of progress.
class WorkTime {
 public:
  explicit WorkTime(os::Time began) : last_report_(began) {}

  os::Duration by(os::Time report) {
    return worked_ += std::min(report - std::exchange(last_report_, report), kLongestSilence);
  }

 private:
  // No step takes so long. A job that reports nothing for longer has been paused, or has waited for
  // something else, and that is not held against its steps.
  static constexpr os::Duration kLongestSilence = std::chrono::seconds(30);

  os::Time last_report_;
  os::Duration worked_{};
};

}  // namespace tickrec::worker
