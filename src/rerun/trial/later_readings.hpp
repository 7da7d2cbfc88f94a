#pragma once

#include <deque>
#include <random>

#include "base/readings.hpp"
#include "base/step_record.hpp"
#include "rerun/source/recording.hpp"

// What a game could read in steps that its room did not play.
namespace tickrec::rerun {

// Of each file, as it was last seen. One that the game has changed since is not known.
Bytes usual_readings(const std::deque<StepRecord>& recorded, Recording& recording);

// The room died in the last of them. Gives what that step might have gone on to read: files as
// they were last seen, and new random bytes. They go before the step's own readings.
Bytes rest_of_last_step(std::deque<StepRecord> recorded);

// The same steps in a room whose machine gives other random bytes, and whose wall clock is
// `later_us` ahead. Each `number` gives other bytes.
std::deque<StepRecord> with_other_dice(std::deque<StepRecord> records, uint64_t number,
                                       uint64_t later_us);
// Whether the game may have seeded itself in that step, from random bytes or from the time.
bool may_take_a_seed(const StepRecord& record);

// For the steps after the recording. The clock runs on, and there are new random bytes.
class LaterReadings {
 public:
  // `recorded` must outlive this.
  explicit LaterReadings(const std::deque<StepRecord>& recorded);

  Bytes next();

 private:
  Bytes clock_;
  int64_t step_us_ = 0;
  std::vector<Reading> dice_;
  std::mt19937_64 random_;
};

}  // namespace tickrec::rerun
