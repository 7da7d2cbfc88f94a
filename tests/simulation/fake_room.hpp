#pragma once

#include <map>
#include <set>

#include "link/room_feed.hpp"
#include "sim/scheduler.hpp"

namespace tickrec::simulation {

// A room with no game: random actions, and checkpoints that are only bytes. It remembers all that
// it did, which is the truth that everything else is judged against.
class FakeRoom {
 public:
  static constexpr uint32_t kStepsPerSecond = 4;

  FakeRoom(sim::Scheduler& scheduler, const SessionId& session, const std::string& map);

  // A new uplink's view. It must not outlive the room.
  std::shared_ptr<link::RoomFeed> open_feed(os::Loop& loop);

  MarkId press();
  void lose_next_record() { lost_.insert(step() + 1); }
  void leave_next_step_unhashed() { unhashed_.insert(step() + 1); }
  void end(link::RoomState::Phase phase);

  const link::SessionStart& start() const { return start_; }
  bool running() const { return phase_ == link::RoomState::Phase::kRunning; }
  Step step() const { return log_.back().step; }
  const StepRecord& record(Step step) const { return log_.at(step.number()); }
  bool is_lost(Step step) const { return lost_.contains(step); }
  // Whether every one of these steps was logged and hashed.
  bool flawless(StepRange steps) const;
  // The objects of the checkpoint at `step`: its own, one that changes slowly, and its map's.
  std::vector<format::Object> checkpoint(Step step) const;

  const std::map<MarkId, link::Press>& unanswered() const { return unanswered_; }
  std::function<void(const link::Press&, const link::Answer&)> on_answer;

 private:
  class Feed;
  void advance();

  sim::Scheduler& scheduler_;
  link::SessionStart start_;
  link::RoomState::Phase phase_ = link::RoomState::Phase::kRunning;
  std::vector<StepRecord> log_;
  std::set<Step> lost_;
  std::set<Step> unhashed_;
  Step unconfirmed_;
  std::map<MarkId, link::Press> unanswered_;
  os::Timer next_step_;
};

// Incompressible bytes that follow from `name` alone.
Bytes bytes_named(const std::string& name, size_t size);

}  // namespace tickrec::simulation
