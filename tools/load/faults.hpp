#pragma once

#include "load/presses.hpp"
#include "load/rooms.hpp"
#include "load/servers.hpp"

namespace tickrec::load {

// Does to this driver's processes, files and traffic what an event says, and undoes it in time.
class Faults {
 public:
  Faults(Run& run, Servers& servers, Rooms& rooms, Presses& presses);

  // Every driver calls this for every victim before it is hit, to learn which of its rooms are
  // connected to it. `unit` is a machine or a rank, as `role` implies.
  void warn_of(const Event& event, Role role, uint64_t unit, const Connections& connections);
  // `machine` is where the victim was when it was chosen. It must be one of this driver's.
  void strike(const Event& event, Role role, uint64_t unit, Machine machine,
              const Connections& connections);
  // Ends those that are still in force, and returns when they are undone.
  os::Task<> end_all();

 private:
  void strike_server(const Event& event, Server& server, const Connections& connections);
  void strike_room(const Event& event, Role role, uint64_t rank, const Connections& connections);

  os::Task<> wait_out(double until_s);
  // Calls `undo`, and then lets go of all that it holds.
  os::Task<> undo_at(std::function<void()> undo, double until_s);
  os::Task<> restart_at(Server& server, double until_s);
  os::Task<> corrupt(Server& server, Draws draws);
  os::Task<> roll_back(Server& server, double at_s);
  os::Task<> destroy(Machine machine, std::optional<double> back_s);

  Run& run_;
  Servers& servers_;
  Rooms& rooms_;
  Presses& presses_;
  uint64_t disk_faults_ = 0;
  bool ending_ = false;
  os::Signal ended_;
  os::Scope scope_;
};

}  // namespace tickrec::load
