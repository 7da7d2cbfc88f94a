#pragma once

#include "base/step_record.hpp"
#include "rerun/process/player.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::doctor {

// The game in a process of its own, stepped by hand.
class GameProcess {
 public:
  enum class Setting : uint8_t {
    kLive,       // As in a room.
    kElsewhere,  // As in a re-run, on an older processor, with the outside heap in another order.
    kJobsBackwards,  // The same, and with the jobs of its parallel loops in another order.
  };

  // `allowed` is as a room's TICKREC_ALLOW_IMPORTS.
  GameProcess(const types::Program& program, Setting setting, os::Duration step_timeout,
              const std::vector<std::string>& allowed = {});

  // With no readings, it reads the machine.
  using Readings = std::optional<BytesView>;
  void create(uint64_t seed, BytesView config, Readings readings);
  void restore(BytesView world);
  // Throws rerun::Stopped. Drawing follows the step's hash, so what it changes shows only later.
  void step(Step step, BytesView actions, Readings readings, bool then_draw);

  types::WorldView world() const { return {program_, player_.world().view()}; }
  // Those of its last step, or of its set-up.
  BytesView readings() const { return readings_; }
  BytesView messages() const { return messages_; }
  // The time that its last step took, rounded down.
  // In processor time, which a busy machine does not lengthen.
  os::Duration step_work() const { return step_work_; }
  // Why a room would answer F8 with `cannot_rerun` by now. Empty if it would not.
  const std::string& obstacle() const { return obstacle_; }
  bool agrees_with(const GameProcess& other) const;
  StateHash hash() const { return StateHash{hash_}; }
  MessageDigest digest() const { return MessageDigest{digest_}; }
  bool sent_the_same_as(const GameProcess& other) const { return digest_ == other.digest_; }
  // The world as it is this instant, which is world() unless something wrote it after the step.
  Bytes world_now() const;
  // The top of the game's stack, as its last call left it.
  Bytes stack() const;
  // With kJobsBackwards, the first byte that two of its jobs have written. Otherwise 0.
  uint64_t race_address() const;
  pid_t pid() const { return player_.pid(); }
  uint64_t threads() const;

 private:
  void give(Readings readings, rerun::Order& order);
  void take(const rerun::Answer& answer);
  void start(const rerun::Order& order);

  const types::Program& program_;
  rerun::Player player_;
  Bytes readings_;
  Bytes messages_;
  std::string obstacle_;
  os::Duration step_work_{};
  uint64_t hash_ = 0;
  uint64_t digest_ = 0;
};

}  // namespace tickrec::doctor
