#pragma once

#include <map>
#include <set>

#include "format/build.hpp"
#include "format/checkpoint.hpp"
#include "sdk/shared_memory/room_feed.hpp"
#include "sim/scheduler.hpp"

namespace tickrec::simulation {

// A room with no game: random actions, and checkpoints that are only bytes. It remembers all that
// it did, which is the truth that everything else is judged against.
class FakeRoom {
 public:
  static constexpr uint32_t kStepsPerSecond = 4;

  // With a recipe, its checkpoints are real ones, of a world of three chunks.
  enum class Recipe : uint8_t { kNone, kRepeats, kDiffers };

  struct Traits {
    uint32_t steps_per_second = kStepsPerSecond;
    size_t checkpoint_bytes = 2'000;  // That each has to itself.
    bool steps_by_itself = true;      // If not, call advance().
    Recipe recipe = Recipe::kNone;
    std::chrono::microseconds time_to_create{1000};
  };

  FakeRoom(sim::Scheduler& scheduler, const SessionId& session, const std::string& map)
      : FakeRoom(scheduler, session, map, Traits()) {}
  FakeRoom(sim::Scheduler& scheduler, const SessionId& session, const std::string& map,
           Traits traits);

  static format::PackedBuild build();

  // A new uplink's view. It must not outlive the room.
  std::shared_ptr<shared_memory::RoomFeed> open_feed(os::Loop& loop);

  void advance();
  // On one of the last few steps.
  MarkId press();
  MarkId press(Step step, uint32_t lead_steps, const std::string& note = "something broke",
               uint32_t client = 1);
  void press_again(const shared_memory::Press& press) { unanswered_[press.mark] = press; }
  void lose_next_record() { lost_.insert(step() + 1); }
  void leave_next_step_unhashed() { unhashed_.insert(step() + 1); }
  // A step that does what cannot be re-run.
  void meet_obstacle(const std::string& why);
  void read_file(size_t bytes);  // In a step of its own.
  // Begins a step that never finishes, for a crash or a hang.
  void get_stuck();
  void end(shared_memory::RoomState::Phase phase, int signal = 0);

  const shared_memory::SessionStart& start() const { return start_; }
  bool running() const { return phase_ == shared_memory::RoomState::Phase::kRunning; }
  Step step() const { return log_.back().step; }
  const StepRecord& record(Step step) const { return log_.at(step.number()); }
  bool is_lost(Step step) const { return lost_.contains(step); }
  // Whether every one of these steps was logged and hashed.
  bool flawless(StepRange steps) const;
  bool unbroken(StepRange steps) const {
    return lost_.lower_bound(steps.first) == lost_.upper_bound(steps.last);
  }
  // The objects of the checkpoint at `step`: its own, one that changes slowly, and its map's.
  std::vector<format::Object> checkpoint(Step step) const;
  // What its game would make from its recipe.
  Bytes world_made_again() const;

  const std::map<MarkId, shared_memory::Press>& unanswered() const { return unanswered_; }
  size_t checkpoints_packed = 0;  // Or being packed.
  size_t bases_hurried = 0;
  std::function<void(uint8_t percent)> on_saving;  // Optional.
  uint32_t step_cpu_us = 0;
  // Each checkpoint has so many objects of `checkpoint_bytes`. With several, the room tells what
  // has changed between two, so that its marks can have split points.
  size_t own_objects = 1;
  uint32_t uplink_restarts = 0;
  bool is_gone = false;             // Its process, which then hears no answer.
  bool keeps_unread_steps = false;  // And gives them a second at a time.
  uint64_t grown_bytes = 0;         // That its world has gained since its start.
  std::set<uint32_t> clients_with_tickets;
  bool base_confirmed = false;               // By the newest uplink.
  std::optional<os::Duration> packing_time;  // Of a checkpoint. Random and short if not set.
  std::function<void(const shared_memory::Press&, const shared_memory::Answer&)> on_answer;

 private:
  class Feed;
  std::vector<Bytes> parts_at(Step step) const;
  Bytes world_at(Step step) const;
  uint64_t remembered_steps() const { return uint64_t{40} * start_.steps_per_second; }

  sim::Scheduler& scheduler_;
  Traits traits_;
  Bytes set_up_readings_;
  mutable std::map<Step, std::vector<format::Object>> packed_;  // Only with a recipe.
  shared_memory::SessionStart start_;
  shared_memory::RoomState::Phase phase_ = shared_memory::RoomState::Phase::kRunning;
  int signal_ = 0;
  std::vector<StepRecord> log_;
  std::set<Step> lost_;
  std::set<Step> unhashed_;
  std::set<Step> extra_checkpoints_;
  Step unconfirmed_;
  std::map<MarkId, shared_memory::Press> unanswered_;
  os::Timer next_step_;
};

}  // namespace tickrec::simulation
