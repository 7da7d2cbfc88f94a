#pragma once

#include <condition_variable>
#include <thread>

#include "rerun/trial/remote_plays.hpp"

namespace tickrec::rerun {

// Plays a proof's tasks side by side, ahead of the one thread that takes their results. Each task
// always gives the same result, so what that thread concludes does not depend on timing.
//
// This machine's lanes and the cluster's workers draw on one queue: lanes the most urgent tasks,
// and workers the longest. A lane that finds none plays one that a worker has too, so no worker can
// lose a play or hold one up.
class PlayPool : RemotePlays::Lender {
 public:
  // `plays` must outlive it.
  explicit PlayPool(Plays& plays);
  ~PlayPool() override;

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

  std::optional<Share> lend(size_t slots, uint64_t usual_steps) override;
  bool is_wanted(const Share& share) override;
  void settle(const Share& share, const std::map<PlayTask, Ending>& endings) override;

  // All but the first need the lock.
  void work();
  std::optional<PlayTask> next_for_a_lane() const;
  std::optional<PlayTask> overdue_among(const std::vector<PlayTask>& unbegun) const;
  bool is_unplayed(const PlayTask& task) const;
  bool is_out_in(const Share& share, const PlayTask& task) const;
  void note_change();

  Plays& plays_;
  const size_t most_lanes_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<PlayTask> waiting_;  // Until they are taken.
  std::map<PlayTask, std::stop_source> running_;
  std::map<PlayTask, uint64_t> lent_;  // With the number of its share.
  std::set<PlayTask> only_here_;       // A worker has had these, and gave no ending.
  std::map<PlayTask, Outcome> done_;
  uint64_t shares_ = 0;
  bool is_closing_ = false;
  std::optional<RemotePlays> remote_;
  std::vector<std::jthread> lanes_;
};

}  // namespace tickrec::rerun
