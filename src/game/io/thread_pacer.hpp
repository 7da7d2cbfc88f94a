#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <optional>

#include "game/runtime/thread_slices.hpp"

namespace tickrec::game {

// Decides, in a live room, when a server's thread has run for too long. Use it from the thread that
// plays the steps.
class ThreadPacer {
 public:
  using Duration = std::chrono::nanoseconds;
  struct Clocks {
    Duration (*wall)();
    Duration (*work)();  // This thread's processor time. It costs a system call.
  };
  struct Totals {
    Duration background{};       // Processor time.
    uint64_t interruptions = 0;  // Of threads that had not asked for the background.
    uint64_t steps_with_work_left = 0;
  };

  explicit ThreadPacer(Clocks clocks) : clocks_(clocks) {}
  // The process's own, on the machine's clocks.
  static ThreadPacer& of_process();

  // `before_background` is called within a step, at most once. It must not call into the game.
  void configure(Duration step_length, std::function<void()> before_background);
  // As Request::kSlice asks.
  bool must_stop(uint64_t moment, const ingame::ThreadSlice& slice);
  void end_step();
  const Totals& totals() const { return totals_; }

 private:
  struct Times {
    Duration wall, work;
  };

  Times now() const { return {clocks_.wall(), clocks_.work()}; }
  bool has_worked_since(const Times& start, Duration least) const;
  bool is_background_over();

  Clocks clocks_;
  Duration step_length_ = Duration(std::chrono::seconds(1)) / 30;
  std::function<void()> before_background_;
  std::optional<Times> step_start_, run_start_, background_start_;
  uint64_t runner_ = 0;
  std::map<uint64_t, Duration> earlier_runs_;  // The work of each thread in this step.
  bool has_work_left_ = false;
  Totals totals_;
};

}  // namespace tickrec::game
