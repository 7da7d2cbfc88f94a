#pragma once

#include <set>

#include "os/disk.hpp"
#include "os/signal.hpp"
#include "protocol/recorder.pb.h"

namespace tickrec::recorder {

// Times a disk's syncs, and tells one that has become slow from one that has had a hiccup.
// Neither a wait for a core nor the time to write what it was just given counts: a busy recorder
// does not have a slow disk (rule 40).
class SyncTimer {
 public:
  explicit SyncTimer(os::Loop& loop) : loop_(loop), doubted_(loop) {}

  // Syncs `file`, which must outlive the task.
  os::Task<> sync(os::File& file);
  void note_written(uint64_t bytes);
  protocol::DiskSpeed speed() const;
  bool is_slow() const { return loop_.now() < slow_until_; }
  // The last sync was slow, and it takes more to tell why.
  bool is_in_doubt() const { return slow_in_a_row_ > 0 && !is_slow(); }
  os::Signal& doubted() { return doubted_; }

 private:
  class Running;
  void note_sync(os::Time began, os::Duration took);

  os::Loop& loop_;
  std::multiset<os::Time> running_since_;      // Less the time for their writes.
  os::Time writes_done_at_ = os::Time::min();  // By a disk that is only just quick enough.
  os::Duration last_took_{};
  // Slow syncs that came one after another, with no quick one among them.
  unsigned slow_in_a_row_ = 0;
  os::Time row_began_;
  os::Time row_ended_;
  os::Time slow_until_ = os::Time::min();
  os::Duration slow_for_{};  // The longest row since it was last not slow.
  os::Signal doubted_;
};

}  // namespace tickrec::recorder
