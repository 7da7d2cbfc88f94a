#pragma once

#include <map>
#include <memory>
#include <vector>

#include "load/control.hpp"
#include "load/live_room.hpp"

namespace tickrec::load {

// Keeps one room alive for each rank that is on this driver's machines, and meters them.
class Rooms {
 public:
  explicit Rooms(Run& run);

  os::Task<> measure_controls();
  // Starts the rooms that are to be old at time 0, and returns once they are.
  os::Task<> age();
  // Starts the ranks that are this driver's and are not running: at time 0, and after a move.
  void start_missing();
  // Ends every room. Then it kills their uplinks, and with them all that they kept.
  os::Task<> stop();

  // Null if the rank is another driver's, or has no room yet.
  std::shared_ptr<LiveRoom> at(uint64_t rank) const;
  // The rank gets no new room before then.
  void hold_back(uint64_t rank, double until_s);
  // The rank's later rooms run the new build.
  void give_new_build(uint64_t rank) { ranks_[rank].new_build = true; }
  // Every room that there has been, oldest first.
  const std::vector<std::shared_ptr<LiveRoom>>& all() const { return all_; }

 private:
  struct Rank {
    std::shared_ptr<LiveRoom> room;
    bool kept = false;
    bool new_build = false;
    double held_until_s = 0;
    uint64_t lives = 0;
  };

  os::Task<> keep_alive(uint64_t rank, bool at_time_zero);
  std::shared_ptr<LiveRoom> start_room(uint64_t rank, uint64_t age_steps = 0);
  os::Task<> meter(std::shared_ptr<LiveRoom> room);
  void end(LiveRoom& room);

  Run& run_;
  std::vector<Control> controls_;  // By group.
  std::map<uint64_t, Rank> ranks_;
  bool has_started_ = false;
  std::vector<std::shared_ptr<LiveRoom>> all_;
  os::Scope keepers_;
  os::Scope meters_;
};

}  // namespace tickrec::load
