#pragma once

#include <vector>

#include "game/loader/job_scheduler.hpp"

namespace tickrec::game {

class FixedMapping;

// The loader's side of a game's parallel loops: the lanes' stacks, and who runs them. A process has
// one at a time. It uses one thread, unless use_threads(), TICKREC_JOB_THREADS or
// kServersThreadsVariable says otherwise.
class JobRunner {
 public:
  // Throws kInvalid if that variable is.
  JobRunner();
  JobRunner(const JobRunner&) = delete;
  ~JobRunner();

  // Has it use as many as suit this machine. For a live room, in which a step's time matters most.
  void use_threads();
  // Call it before each call into the game.
  void begin_call() { stacks_are_wiped_ = false; }
  bool has_run_jobs() const { return !stacks_.empty(); }

  // What the game is given to ask with.
  static ingame::ScheduleJobs schedule;

 private:
  void run(uint32_t lanes, ingame::EnterLane* enter);
  void begin_servers_loop(const ingame::CallersStack& stack);
  void map_stacks();

  std::vector<std::unique_ptr<FixedMapping>> stacks_;
  bool stacks_are_wiped_ = false;
  ingame::EnterLane* enter_ = nullptr;
  bool is_chosen_ = false;
  unsigned servers_threads_ = 1;
  std::unique_ptr<JobScheduler> scheduler_;
};

}  // namespace tickrec::game
