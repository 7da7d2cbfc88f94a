// A server's thread that never waits is interrupted, and the step ends all the same. So its
// endless loop is no hang, and shows only in how long the work goes on.
#pragma once

#include <map>

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

// Adds up the time of the steps through which each thread has worked without a break.
class BusyThreads {
 public:
  // Call it for each step. Work that was under way in the first is not counted.
  void note(const Replay& replay);
  // A hang in the step in which some thread began work that has outlasted `timeout`.
  std::optional<Stop> overdue(os::Duration timeout) const;

 private:
  struct Work {
    Step since;
    os::Duration time{};
  };

  std::optional<Step> first_;
  std::map<uint32_t, Work> work_;
};

// If the patch passes where the original fails, but has left a thread at work that the original had
// not, or has asked for no input since, it plays on with no inputs. The report gets a doubt unless
// that work ends in time, and it asks again.
void doubt_endless_work(const Occasion& occasion, const PatchedStart& start, Report& report);

}  // namespace tickrec::rerun
