#pragma once

#include "os/loop.hpp"
#include "os/task.hpp"
#include "os/timings.hpp"

namespace tickrec::os {

// Rule 39: slowness never makes more work. All that a process adds because its peers are slow comes
// out of this one budget. journal/one-budget.md has the reasons.
//
// A first attempt costs nothing, and nor does going on to the next peer after a refusal or a
// silence. So the budget may delay a person's work by a hedge, but never stops it. Background work
// leaves half of the retries to people, and never hedges.
class Budget {
 public:
  Budget(Loop& loop, const Timings& timings) : loop_(loop), timings_(timings) {}

  // For the first caller of work that a person waits for. Whether it may ask one more peer while
  // an earlier one may still answer. If so, that is paid for.
  [[nodiscard]] bool take_hedge() { return take_retry(0); }
  // Background work awaits this before it repeats what failed, after its own back-off.
  Task<> wait_to_retry();

  // From `slowest_pace` to 1. It halves when a peer times out or says that it is busy.
  double pace() const;
  // The pause between two pieces of background work, which is `usual` at the whole pace.
  Duration paced(Duration usual) const;

  // protocol::call() does the rest for every call.
  void note_answer();
  void note_overload();
  void note_connection();
  // For a connection that nobody waits for. It is paid for.
  Task<> wait_to_connect();

 private:
  // What has been spent of a reserve, which refills at a steady rate.
  struct Spent {
    double amount = 0;
    Time as_of;
    double& at(Time now, double refill_per_second);
  };
  bool take_retry(double part_to_leave);

  Loop& loop_;
  const Timings& timings_;
  Spent retries_;
  Spent connections_;
  double pace_ = 1;  // When it was last halved.
  Time halved_at_ = Time::min();
};

}  // namespace tickrec::os
