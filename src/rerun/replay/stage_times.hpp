#pragma once

#include <map>
#include <string>

#include "base/json.hpp"
#include "os/loop.hpp"

namespace tickrec::rerun {

// Where a re-run's time went. Each lap starts as the one before ends, so none of it is left out.
class StageTimes {
 public:
  // With a first lap, "start", that began when this process was made.
  static StageTimes since_process_start();

  // Adds the time since the last lap to `part`.
  void end(const std::string& part);
  os::Duration total() const;
  // Milliseconds for each part, and their "total".
  Json json() const;

 private:
  os::Time lap_began_ = std::chrono::steady_clock::now();
  std::map<std::string, os::Duration> parts_;
};

}  // namespace tickrec::rerun
