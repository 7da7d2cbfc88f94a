#pragma once

#include <mutex>

#include "rerun/source/log_cursor.hpp"

namespace tickrec::rerun {

// Lets threads read one recording. They take turns at fetching, and what several of them want, such
// as the build and the map, is fetched once.
class SharedRecording {
 public:
  // Nothing else may use `recording` while this lives.
  explicit SharedRecording(Recording& recording) : recording_(recording) {}

  // For one thread. It starts with all that the recording knows, and must not outlive this.
  std::unique_ptr<Recording> view();

 private:
  class View;

  Recording& recording_;
  std::mutex mutex_;  // For that, and the rest.
  Objects kept_;
  uint64_t kept_bytes_ = 0;
};

}  // namespace tickrec::rerun
