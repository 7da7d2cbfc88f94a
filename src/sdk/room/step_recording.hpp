#pragma once

#include <algorithm>
#include <atomic>
#include <set>

#include "sdk/capture/capture.hpp"
#include "sdk/room/card_fitter.hpp"
#include "sdk/room/crash_report.hpp"
#include "sdk/room/mark_allowance.hpp"
#include "sdk/room/rescue_writer.hpp"
#include "sdk/room/set_up_readings.hpp"
#include "sdk/room/uplink_keeper.hpp"
#include "sdk/shared_memory/room_end.hpp"

namespace tickrec::room {

// All that recording adds around a game's step: the log, the hash, and the time they take.
class StepRecording {
 public:
  struct Options {
    shared_memory::SessionStart start;
    int game_fd = -1;
    uint64_t game_digest = 0;
    SetUpReadings::Result set_up;
    bool unpaced = false;
    capture::Tracking tracking = capture::Tracking::kAutomatic;
    std::vector<std::string> uplink_command;  // If empty, steps are hashed but nothing is kept.
    std::filesystem::path folder;             // That the command records to, if any.
    std::function<void(Step, std::optional<StateHash>)> on_hash;
  };

  // What a lack of idle time has cost: the steps that first finished the hash of the one before.
  struct Hurry {
    void add(capture::Duration time) {
      ++steps;
      total = total.load() + time;
      most = std::max(most.load(), time);
    }

    std::atomic<uint64_t> steps;
    std::atomic<capture::Duration> total;
    std::atomic<capture::Duration> most;
    std::atomic<uint64_t> full_core_steps;  // They had no bound.
  };

  // Records the world as it is now as the session's first step, which sent `messages`.
  StepRecording(Options options, const capture::Memory& memory, MessageDigest messages);

  // Before each step: finishes the last one's hash. Throws whatever `on_hash` has thrown since the
  // last call, which is the one moment at which that leaves no step half done.
  void catch_up();
  void before_step(Step step, BytesView actions);
  // These four come between the others.
  void log_readings(BytesView readings);
  void take_back_readings(size_t bytes) { writer_.take_back_readings(bytes); }
  std::optional<Bytes> recall_readings(size_t distance, size_t size) const {
    return writer_.recall_readings(distance, size);
  }
  void grow(size_t pages) { capture_.grow(pages); }
  void after_step(MessageDigest messages);
  // Returns whether the last step has its hash within `patience`.
  bool await_hash(capture::Duration patience);
  // The game gave up in mid-step, which ends the session as a crash does.
  void on_game_failed(std::string_view reason);
  // Even in the middle of a step. Returns whether the uplink saved everything within `patience`.
  bool finish(capture::Duration patience);

  // ---- Any thread ----
  bool is_kept() const { return keeper_.has_value(); }
  const shared_memory::SessionStart& start() const { return options_.start; }
  shared_memory::RoomEnd& link() { return link_; }
  const Hurry& hurry() const { return hurry_; }
  pid_t uplink_pid() const { return keeper_ ? keeper_->pid() : 0; }

  // Empty, unless test_hooks.cpp is linked.
  std::function<bool(Step)> should_log;
  std::set<Step> hashes_to_lose;

 private:
  void log(BytesView actions);
  void settle(std::optional<StateHash> hash);
  void follow_tick_thread();
  void do_without_marks();
  void wait_for_checkpoint();
  void pass_on_hash_error();

  Options options_;
  shared_memory::RoomEnd link_;
  shared_memory::Shared& shared_;
  shared_memory::StepWriter writer_;
  capture::Bell scanned_;
  std::unique_ptr<CardFitter> card_fitter_;  // If the game had marks at first.
  capture::Capture capture_;
  std::optional<MarkAllowance> mark_allowance_;  // While the game has marks.
  std::optional<CrashReport> crash_report_;
  std::optional<UplinkKeeper> keeper_;
  std::optional<RescueWriter> rescue_writer_;

  Step step_;
  Chain chain_;
  bool settled_ = false;  // Whether step_ has had its hash logged, or been given up on.
  std::exception_ptr on_hash_error_;
  capture::Duration caught_up_in_{};
  capture::Duration last_step_cost_{};  // What recording added in and after the last step.
  capture::Duration added_{};
  capture::Duration game_began_{};  // On the tick thread's own clock.
  capture::Clock::time_point stepped_at_;
  Hurry hurry_{};
  bool is_hurried_ = false;  // The step that is about to begin.
  bool has_told_of_hurry_ = false;
  uint64_t tick_thread_ = 0;
};

}  // namespace tickrec::room
