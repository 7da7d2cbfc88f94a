#pragma once

#include <map>
#include <vector>

#include "load/judge.hpp"
#include "load/meter.hpp"
#include "load/rooms.hpp"
#include "load/schedule.hpp"

namespace tickrec::load {

Mark read_acknowledgement(const Run& run, const LiveRoom& room, const Json& answer);

// Presses F8 in this driver's rooms, restores their unmarked steps, and times both. Every clock
// starts at the planned time, so a driver or a room that is behind cannot hide its delay.
class Presses {
 public:
  Presses(Run& run, Rooms& rooms, Judge& judge, Meter& meter);

  // Each press is made at its time, if its room is then this driver's.
  void plan(std::vector<PlannedPress> presses);
  void plan_restores();
  // Until all that was planned has begun.
  os::Task<> finish_pressing() { return planners_.join(); }
  // Until it is done and judged.
  os::Task<> finish() { return scope_.join(); }

  // From now until `until_s`, presses in `room` count as having met a fault.
  void note_fault(const LiveRoom& room, double until_s);
  // Until `until_s` it may not reach three recorders, so no answer is owed in time.
  void note_cut_off(const LiveRoom& room, double until_s);

  struct Newest {
    uint64_t rank;
    std::vector<Machine> holders;
  };
  // The next acknowledgement, or at `deadline` the latest, if there has been one.
  os::Task<std::optional<Newest>> next_acknowledged(os::Time deadline);

 private:
  os::Task<> make_all(std::vector<PlannedPress> presses);
  os::Task<> make(PlannedPress press);
  os::Task<> follow(PlannedPress press, std::shared_ptr<LiveRoom> room, PressRecord record);
  void sample(const PlannedPress& press, const std::string& ending, const std::string& name,
              double ms);
  void trace(const PlannedPress& press, const std::string& ending, PressTrace more);
  bool was_cut_off(const PlannedPress& press, const LiveRoom& room) const;
  // The ending of the spreads that the press belongs to.
  std::string class_of(const PlannedPress& press, const LiveRoom& room) const;

  os::Task<> make_restores();
  os::Task<> restore(Draws draws);

  Run& run_;
  Rooms& rooms_;
  Judge& judge_;
  Meter& meter_;
  std::map<const LiveRoom*, double> at_fault_until_s_;
  std::map<const LiveRoom*, double> cut_off_until_s_;
  std::map<const LiveRoom*, std::set<uint64_t>> marked_steps_;
  std::optional<Newest> newest_;
  os::Signal acknowledged_;
  os::Scope scope_;
  os::Scope planners_;
};

}  // namespace tickrec::load
