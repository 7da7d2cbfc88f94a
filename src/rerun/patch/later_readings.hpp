#pragma once

#include <deque>
#include <random>

#include "base/readings.hpp"
#include "base/step_record.hpp"

namespace tickrec::rerun {

// What a game could read in the steps after its recording. The clock runs on, files stay as they
// were last seen, and random bytes are new. A file that the game changed is not known.
class LaterReadings {
 public:
  // `recorded` must outlive this.
  explicit LaterReadings(const std::deque<StepRecord>& recorded);

  Bytes next();

 private:
  Bytes clock_;
  int64_t step_us_ = 0;
  std::vector<Reading> kept_;
  std::mt19937_64 random_;
};

}  // namespace tickrec::rerun
