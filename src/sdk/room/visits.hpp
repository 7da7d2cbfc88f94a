#pragma once

#include <array>
#include <atomic>

#include "base/step_record.hpp"

namespace tickrec::room {

// When each client was in the room, as its actions show. Clients may share a place in its table,
// which risks only a second mark for a press that is sent again, or one of another session's step.
class Visits {
 public:
  // On the tick thread, for an action of the step after `now`.
  void note(const Action& action, Step now);

  // ---- Any thread ----
  uint32_t joins_of(uint32_t client) const { return visits_[client % visits_.size()].joins; }
  // False if the client joined well after `step`, and nobody who was here then can have come back
  // as that client. What its tester saw was then a step of another session.
  bool may_have_seen(uint32_t client, Step step, uint32_t steps_per_second) const;

 private:
  struct Visit {
    std::atomic<Step> first{Step(UINT64_MAX)};
    std::atomic<Step> last;
    std::atomic<uint32_t> joins;
    std::atomic<bool> has_left;  // At some time.
  };

  std::array<Visit, 4093> visits_{};
};

}  // namespace tickrec::room
