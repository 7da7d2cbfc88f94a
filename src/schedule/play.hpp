#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "os/signal.hpp"
#include "protocol/worker.pb.h"

namespace tickrec::schedule {

// A query that a worker is working on. Whoever plays it says here how far it has come, on the
// loop's thread. It plays one segment after another, and is cancelled when no more are wanted.
class Play {
 public:
  explicit Play(os::Loop& loop) : loop_(loop), came_(loop.now()), changed_(loop) {}

  // So many have been played. The first call says that the world is restored.
  void note_steps(uint64_t steps);
  void finish(protocol::PlayedSegment segment);
  struct Usage {
    os::Duration cpu{};
    os::Duration denied{};  // It was ready, and had no core.
  };
  // How to read that for all its processes. Null keeps the last reading.
  void set_meter(std::function<Usage()> meter);

  // Progress::news. Any thread may call it.
  void tell(Bytes news);

  std::atomic<bool> has_gone = false;  // Nobody waits for it any more.
  // Set while cancelling it would block the loop. It must then end by itself.
  bool is_on_a_thread = false;

 private:
  friend class Station;
  void note_start();
  void read_meter();
  // False if it has lately stood still, or waited for its holders.
  bool uses_core();
  protocol::Progress::State state() const;
  protocol::Progress progress(size_t left_out);

  os::Loop& loop_;
  const os::Time came_;
  std::optional<os::Time> started_;
  std::optional<os::Time> opened_;
  uint64_t steps_ = 0;
  std::vector<protocol::PlayedSegment> segments_;
  std::function<Usage()> meter_;
  os::Duration denied_{};
  std::optional<os::Duration> cpu_;
  os::Duration opening_cpu_{};
  // As uses_core() last found them.
  os::Time sampled_ = os::Time::min();
  os::Duration ready_for_{};
  bool uses_core_ = true;
  os::Signal changed_;
  std::mutex telling_;  // For the next.
  Bytes news_;
};

}  // namespace tickrec::schedule
