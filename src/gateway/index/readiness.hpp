#pragma once

#include <functional>

#include "gateway/index/index.hpp"
#include "gateway/index/own_outage.hpp"
#include "os/scope.hpp"

namespace tickrec::gateway {

// Decides when the index is complete enough to answer from, and when its silence about an id
// means that there is no such thing (rule 15).
class Readiness {
 public:
  Readiness(os::Loop& loop, Index& index, std::function<bool()> is_behind);

  // True once the recorders have reported, or been waited for long enough. It then stays true,
  // unless the index is damaged.
  bool caught_up() const {
    return caught_up_ && index_.is_sound() && fresh_starts_ == index_.fresh_starts();
  }
  // Whether a copy that the index lacks is really missing, so that repair may act (rule 18).
  bool trusts_view() const {
    return caught_up() && doubt_.is_over() && !index_.has_unasked_silence();
  }
  // Throws kUnavailable if that takes too long. Also waits a little if the recorders are coming
  // back after all were silent, or if this gateway has just been paused.
  os::Task<> catch_up();
  // Waits only until every recorder that can reach this gateway has had time to.
  os::Task<> warm_up();
  // The same, and longer if its recorders are all in one zone. They may be the first of a new
  // cluster, and a room that is told of one zone will have its marks acknowledged there.
  os::Task<> wait_for_zones();

  // How many recorders are silent, if they are enough to have every copy of some steps. Else 0.
  unsigned could_hide_steps() const;

 private:
  // How many more machines there must be than are known.
  unsigned unmet() const;
  os::Task<> watch();
  os::Task<> catch_up_after_pause();
  bool enough_reported() const;
  void check_contact();
  bool is_regaining_contact();

  os::Loop& loop_;
  Index& index_;
  std::function<bool()> is_behind_;
  OwnOutage doubt_;
  os::Time started_;
  os::Time first_heard_ = os::kNever;
  os::Time in_contact_since_ = os::kNever;  // With any recorder.
  bool caught_up_ = false;
  uint64_t fresh_starts_ = 0;
  os::Signal became_caught_up_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
