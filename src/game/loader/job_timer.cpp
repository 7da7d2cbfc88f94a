// Works out how long a loop would take on several threads, from its jobs' processor times on one.
// So a busy machine does not change the answer.
#include <algorithm>
#include <optional>
#include <vector>

#include "game/io/work_time.hpp"
#include "game/loader/job_scheduler.hpp"

namespace tickrec::game {
namespace {

using Duration = std::chrono::nanoseconds;

class JobTimer final : public JobScheduler {
 public:
  explicit JobTimer(unsigned threads) : threads_(threads) {}

  void run(uint32_t lanes, Enter enter) override {
    std::vector<Duration> free_at(threads_);
    Duration all_done_at{}, all_work{};
    for (uint32_t lane = 1; lane <= lanes; ++lane) {
      const Duration began = work_time();
      turn_at_.reset();
      enter(lane);
      const Duration ended = work_time();
      Duration& thread = *std::ranges::min_element(free_at);
      thread += turn_at_.value_or(ended) - began;
      if (turn_at_) thread = std::max(thread, all_done_at) + (ended - *turn_at_);
      all_done_at = std::max(all_done_at, thread);
      all_work += ended - began;
    }
    note_saved_work(all_work - all_done_at);
  }

  void wait_for_turn(uint32_t /*lane*/) override { turn_at_ = work_time(); }

 private:
  const unsigned threads_;
  std::optional<Duration> turn_at_;
};

}  // namespace

std::unique_ptr<JobScheduler> make_job_timer(unsigned threads) {
  return std::make_unique<JobTimer>(threads);
}

}  // namespace tickrec::game
