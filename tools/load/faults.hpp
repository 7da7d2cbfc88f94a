#pragma once

#include <set>

#include "load/observe.hpp"
#include "load/presses.hpp"
#include "load/rooms.hpp"
#include "load/servers.hpp"

namespace tickrec::load {

// Does to this driver's processes, files and traffic what an event says, and undoes it in time.
class Faults {
 public:
  Faults(Run& run, Servers& servers, Rooms& rooms, Presses& presses);

  // Notes which servers each room is connected to. Call it shortly before an event.
  void survey();
  // Every driver calls this for every victim, so that presses that meet it are reported apart.
  // `unit` is a machine or a rank, as `role` implies.
  void warn_of(const Event& event, Role role, uint64_t unit);
  // `machine` is where the victim was when it was chosen. It must be one of this driver's.
  void strike(const Event& event, Role role, uint64_t unit, Machine machine);
  void strike_store(const Event& event);
  // Ends those that are still in force, and returns when they are undone.
  os::Task<> end_all();
  // The machines whose recorders have met a fault.
  const std::set<Machine>& struck_recorders() const { return struck_recorders_; }

 private:
  void strike_server(const Event& event, Server& server);
  void strike_room(const Event& event, Role role, uint64_t rank);

  os::Task<> cut_off(Event event, gid_t group, std::vector<pid_t> pids);
  void warn_rooms_of(Machine recorder, double for_s);
  os::Task<> warn_of_roll_back(Machine recorder, double at_s);

  os::Task<> wait_out(double until_s);
  os::Task<> undo_at(std::function<void()> undo, double until_s);
  os::Task<> restart_at(Server& server, double until_s);
  os::Task<> corrupt(std::filesystem::path folder, Draws draws);
  os::Task<> roll_back(Server& server, double at_s);
  os::Task<> destroy(Machine machine, std::optional<double> back_s);

  Run& run_;
  Servers& servers_;
  Rooms& rooms_;
  Presses& presses_;
  std::vector<std::pair<const LiveRoom*, Connection>> surveyed_;
  std::set<Machine> struck_recorders_;
  uint64_t disk_faults_ = 0;
  bool ending_ = false;
  os::Signal ended_;
  os::Scope scope_;
};

}  // namespace tickrec::load
