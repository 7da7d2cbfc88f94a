#pragma once

#include <condition_variable>
#include <thread>

#include "rerun/trial/plays.hpp"

namespace tickrec::rerun {

// Plays a proof's tasks side by side, ahead of the one thread that takes their results. Each task
// always gives the same result, so what that thread concludes does not depend on timing.
class PlayPool {
 public:
  // `plays` must outlive it.
  explicit PlayPool(Plays& plays);
  ~PlayPool();

  size_t lanes() const { return lanes_.size(); }
  // All that will probably still be taken, the most urgent first. Any other play is ended.
  void expect(std::vector<PlayTask> tasks);
  // Waits for it, expected or not, and throws what its play threw.
  PlayResult take(const PlayTask& task);
  // Ends every play, and drops the results that were not taken, but for those of other seeds.
  void forget_all();

 private:
  struct Outcome {
    PlayResult result;
    std::exception_ptr error;
  };

  void work();
  void send_expected_elsewhere();

  Plays& plays_;
  std::vector<PlayTask> unsent_;  // If workers play them. Only the taker uses these two.
  std::set<PlayTask> sent_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<PlayTask> waiting_;
  std::map<PlayTask, std::stop_source> running_;
  std::map<PlayTask, Outcome> done_;
  bool is_closing_ = false;
  std::vector<std::jthread> lanes_;
};

}  // namespace tickrec::rerun
