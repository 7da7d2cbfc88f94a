#pragma once

#include "link/room_end.hpp"
#include "room/crash_report.hpp"
#include "room/uplink_keeper.hpp"
#include "world/capture.hpp"

namespace tickrec::room {

// All that recording adds around a game's step: the log, the hash, and the time they take.
class Recording {
 public:
  struct Options {
    link::SessionStart start;
    bool unpaced = false;
    std::vector<std::string> uplink_command;  // If empty, steps are hashed but nothing is kept.
    std::function<void(Step, std::optional<StateHash>)> on_hash;
  };

  // Records the world as it is now as the session's first step, which sent `messages`.
  Recording(Options options, const world::Memory& memory, MessageDigest messages);

  void before_step(Step step, BytesView actions);
  void after_step(MessageDigest messages);
  // Returns whether the last step has its hash within `patience`.
  bool await_hash(world::Duration patience);
  // The game gave up in mid-step, which ends the session as a crash does.
  void on_game_failed(std::string_view reason);
  // Returns whether the uplink saved everything within `patience`.
  bool finish(world::Duration patience);

  // ---- Any thread ----
  bool is_kept() const { return keeper_.has_value(); }
  const link::SessionStart& start() const { return options_.start; }
  link::RoomEnd& link() { return link_; }
  pid_t uplink_pid() const { return keeper_ ? keeper_->pid() : 0; }

  // Empty, unless test_hooks.cpp is linked.
  std::function<bool(Step)> should_log;

 private:
  void log(BytesView actions);
  void settle(std::optional<StateHash> hash);
  void follow_tick_thread();
  void wait_for_checkpoint();

  const Options options_;
  link::RoomEnd link_;
  link::Shared& shared_;
  link::StepWriter writer_;
  world::Bell scanned_;
  world::Capture capture_;
  std::optional<CrashReport> crash_report_;
  std::optional<UplinkKeeper> keeper_;

  Step step_;
  Chain chain_;
  bool settled_ = false;  // Whether step_ has had its hash logged, or been given up on.
  world::Duration added_{};
  std::thread::id tick_thread_;
};

}  // namespace tickrec::room
